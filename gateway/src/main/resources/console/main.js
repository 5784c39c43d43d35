// The session, the operator's actions, and the warning about stale data.

import { AuthenticationError, TOKEN_KEY, fetchJson, postJson } from "./api.js";
import {
  createBadge,
  createButton,
  createNote,
  deferUpdatesDuringClicks,
  setContent,
} from "./dom.js";
import { renderEmptyHosts } from "./drain-views.js";
import { formatDuration, formatTime } from "./format.js";
import { pollers, resetState, state } from "./panels.js";
import { renderTopResources } from "./resource-views.js";
import { renderDiff } from "./views.js";

const AGE_INTERVAL_MILLIS = 250;
const COMMAND_TIMEOUT_MILLIS = 30_000;
/** Longer than an election, and than the gateway's probes of the other nodes. */
const DIRECTORY_TIMEOUT_MILLIS = 8000;

/** The latest on-demand request of each panel. */
const controllersByPanelId = new Map();

function getElement(id) {
  return document.getElementById(id);
}

function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

function showDataAge() {
  const allPollers = Object.values(pollers);
  const refusal = allPollers.find(({ error }) => error instanceof AuthenticationError)?.error;
  if (refusal) {
    signOut();
    setContent("error", `The token was refused: ${refusal.message}`);
  }
  if (!hasToken()) {
    return;
  }
  for (const poller of allPollers) {
    poller.panelIds.forEach((id) => getElement(id).classList.toggle("stale", poller.isStale()));
  }
  const ageMillis = Math.max(...allPollers.map((poller) => poller.getAgeMillis()));
  const stalePollers = allPollers.filter((poller) => poller.isStale());
  if (isDirectorySilent()) {
    setContent("health", createBadge("The directory does not answer", "failed"));
  }
  setContent("stale", stalePollers.length ? describeStaleData(stalePollers, ageMillis) : []);
  if (!document.querySelector("main").hidden) {
    setContent("updated", `Updated ${formatTime(Date.now() - ageMillis)} UTC`);
  }
}

function isDirectorySilent() {
  return (
    pollers.health.getAgeMillis() > DIRECTORY_TIMEOUT_MILLIS &&
    pollers.gateway.wasFreshFor(DIRECTORY_TIMEOUT_MILLIS)
  );
}

function describeStaleData(stalePollers, ageMillis) {
  const age = formatDuration(Math.max(1, Math.floor(ageMillis / 1000)) * 1000);
  const labels = stalePollers.map((poller) => poller.label).join(", ");
  const isGatewaySilent = pollers.gateway.isStale();
  // The browser's message for a lost connection names no cause.
  const cause = !isGatewaySilent && stalePollers.find((poller) => poller.error)?.error.message;
  const diagnosis = isDirectorySilent()
    ? "The gateway answers, but the directory does not. Do not restart gateways."
    : isGatewaySilent && "The gateway has not answered.";
  return [`No update for ${age} (${labels}); retrying.`, diagnosis, cause].filter(Boolean).join(" ");
}

/** Displays the content that `loadContent(signal)` promises, unless a later request replaces it. */
async function loadPanel(id, loadContent) {
  controllersByPanelId.get(id)?.abort();
  controllersByPanelId.set(id, new AbortController());
  const { signal } = controllersByPanelId.get(id);
  setContent(id, createNote("Loading…"));
  const content = await loadContent(signal).catch((error) => createNote(error.message));
  if (!signal.aborted) {
    setContent(id, content);
    getElement(id).scrollIntoView({ block: "nearest" });
  }
}

async function selectDetails(id, selection) {
  Object.assign(state, selection);
  pollers[id].stopPolling();
  setContent(id, createNote("Loading…"));
  await pollers[id].startPolling();
  getElement(id).scrollIntoView({ block: "nearest" });
}

function showMessage(text) {
  setContent("error", [text, " ", createButton("Dismiss", "dismiss")]);
}

async function sendDrainCommand(namespace, command, fields = {}) {
  const label = `'drain ${command} ${namespace}'`;
  showMessage(`Waiting for the confirmation of ${label}…`);
  try {
    const path = `/drains/${encodeURIComponent(namespace)}/${command}`;
    await postJson(path, fields, AbortSignal.timeout(COMMAND_TIMEOUT_MILLIS));
    setContent("error", []);
  } catch (error) {
    showMessage(`${label} was not confirmed: ${error.message}`);
  }
  if (hasToken()) {
    pollers.drains.startPolling();
  }
}

function submitLimits(event) {
  event.preventDefault();
  const { bandwidth, concurrency } = event.target.elements;
  if (bandwidth.value || concurrency.value) {
    sendDrainCommand(event.target.dataset.namespace, "update", {
      // Rounding down could give 0, which removes the limit.
      maxBytesPerSecond: bandwidth.value ? Math.ceil(bandwidth.valueAsNumber * 2 ** 20) : undefined,
      concurrency: concurrency.value ? concurrency.valueAsNumber : undefined,
    });
    event.target.reset();
  }
}

/** The handlers of buttons by `data-action`. Each takes the button's dataset. */
const ACTIONS = {
  dismiss: () => setContent("error", []),
  hosts: () =>
    loadPanel("hosts", async (signal) =>
      renderEmptyHosts(await fetchJson("/drain-plans", {}, signal)),
    ),
  // The order by size lists every copy, so this is not polled.
  top: ({ namespace }) =>
    loadPanel("top", async (signal) => {
      const path = `/namespaces/${encodeURIComponent(namespace)}/top`;
      const pages = await Promise.all(["load", "size"].map((by) => fetchJson(path, { by }, signal)));
      return renderTopResources(namespace, ...pages);
    }),
  pause: ({ namespace }) => sendDrainCommand(namespace, "pause"),
  resume: ({ namespace }) => sendDrainCommand(namespace, "resume"),
  cancel: ({ namespace }) =>
    confirm(`Cancel the drain of ${namespace}? Resources that have moved stay where they are.`) &&
    sendDrainCommand(namespace, "cancel"),
  timeline: ({ moveId }) => selectDetails("timeline", { moveId }),
  resource: ({ kind, name }) => selectDetails("resource", { resource: name && { kind, name } }),
  // A diff reads every file of the old copy, and an audit every record, so neither is polled.
  diff: ({ moveId }) =>
    loadPanel("diff", async (signal) => {
      const diff = await fetchJson(`/moves/${encodeURIComponent(moveId)}/diff`, {}, signal);
      state.diffMoveId = moveId;
      return renderDiff(diff);
    }),
  audit: () =>
    loadPanel("audit-progress", async (signal) => {
      state.audit = await fetchJson("/audit", {}, signal);
      await pollers.sweeps.startPolling();
      return [];
    }),
};

function applySession() {
  getElement("sign-in").hidden = hasToken();
  getElement("sign-out").hidden = !hasToken();
  document.querySelector("main").hidden = true;
  document
    .querySelectorAll("main div[id], #updated, #error, #stale")
    .forEach((panel) => setContent(panel.id, []));
  controllersByPanelId.forEach((controller) => controller.abort());
  getElement("search").value = "";
  resetState();
  for (const poller of Object.values(pollers)) {
    poller.stopPolling();
    if (hasToken()) {
      poller.startPolling();
    }
  }
}

function signIn(event) {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  applySession();
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  applySession();
}

getElement("sign-in").addEventListener("submit", signIn);
getElement("sign-out").addEventListener("click", signOut);
getElement("drains").addEventListener("submit", submitLimits);
getElement("search").addEventListener("input", () => pollers.matches.startPolling());
getElement("move-filter").addEventListener("change", () => pollers.moves.startPolling());
document.addEventListener("click", ({ target: { dataset } }) => ACTIONS[dataset.action]?.(dataset));
deferUpdatesDuringClicks();
setInterval(showDataAge, AGE_INTERVAL_MILLIS);
applySession();
