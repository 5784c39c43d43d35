// What each panel requests, and which views display it.

import { NotFoundError, fetchAllItems, fetchJson, fetchResponse } from "./api.js";
import { createNote, setContent } from "./dom.js";
import { renderDrains } from "./drain-views.js";
import { renderResource, renderSearchResults } from "./resource-views.js";
import { parsePushBuckets } from "./series.js";
import { Poller } from "./poller.js";
import * as views from "./views.js";

const MAX_SAMPLE_COUNT = 300;
/** The counts of a slower response were read at an unknown time, so they yield no rate. */
const MAX_SAMPLE_DELAY_MILLIS = 2000;
const MOVE_LIMIT = 200;
const SWEEP_LIMIT = 20;
const SEARCH_LIMIT = 20;
const HISTORY_PAGE_SIZE = 10_000;
const PATHS_BY_KIND = { repository: "/repositories", volume: "/volumes" };

/** The samples and the operator's selections. */
export const state = {};

export function resetState() {
  Object.assign(state, {
    drainSamples: [],
    pushSamples: [],
    moveId: null,
    diffMoveId: null,
    resource: null,
    history: null,
    audit: null,
  });
}

function appendSample(samples, fields) {
  return [...samples, { timeMillis: Date.now(), ...fields }].slice(-MAX_SAMPLE_COUNT);
}

function fetchMove(moveId, signal) {
  return moveId && fetchJson(`/moves/${encodeURIComponent(moveId)}`, {}, signal);
}

async function fetchHealth(signal) {
  return [await fetchAllItems("/nodes", {}, signal), await fetchAllItems("/namespaces", {}, signal)];
}

function showHealth([nodes, namespaces]) {
  setContent("health", views.renderHealth(nodes));
  setContent("namespaces", views.renderNamespaces(namespaces, nodes));
  document.querySelector("main").hidden = false;
}

async function fetchDrains(signal) {
  const startMillis = Date.now();
  const drains = await fetchAllItems("/drains", {}, signal);
  return { drains, isDelayed: Date.now() - startMillis > MAX_SAMPLE_DELAY_MILLIS };
}

function showDrains(sample) {
  state.drainSamples = appendSample(state.drainSamples, sample);
  setContent("drains", renderDrains(state.drainSamples));
  setContent("throughput", views.renderThroughput(state.drainSamples));
}

function showLatency(metrics) {
  state.pushSamples = appendSample(state.pushSamples, { pushBuckets: parsePushBuckets(metrics) });
  setContent("latency", views.renderLatency(state.pushSamples));
}

async function fetchMoves(signal) {
  const filter = document.getElementById("move-filter").value;
  return [
    // The additional move shows whether the list is truncated.
    await fetchJson("/moves", { latest: true, limit: MOVE_LIMIT + 1 }, signal),
    filter && (await fetchJson("/moves", { state: filter, limit: MOVE_LIMIT }, signal)),
    await fetchJson("/moves", { state: "DIVERGED", limit: MOVE_LIMIT }, signal),
  ];
}

function showMoves([latest, filtered, diverged]) {
  setContent("cutovers", views.renderCutovers(latest.items));
  setContent(
    "moves",
    filtered ? views.renderMovePage(filtered) : views.renderLatestMoves(latest.items, MOVE_LIMIT),
  );
  setContent("diverged", views.renderDivergedMoves(diverged));
  if (state.diffMoveId && !diverged.items.some((move) => move.id === state.diffMoveId)) {
    state.diffMoveId = null;
    setContent("diff", []);
  }
}

function showSweeps(page) {
  const [sweep] = page.items;
  const isAuditLater = state.audit && !(sweep?.finishedAtMillis > state.audit.startedAtMillis);
  setContent("sweeps", views.renderSweeps(page));
  setContent("kept", views.renderKeptCopies(isAuditLater ? state.audit : sweep));
}

function searchResources(signal) {
  const prefix = document.getElementById("search").value.trim();
  const paths = prefix ? Object.values(PATHS_BY_KIND) : [];
  return Promise.all(paths.map((path) => fetchJson(path, { prefix, limit: SEARCH_LIMIT }, signal)));
}

/** Listing a resource's moves reads the whole history, so it is repeated only after a change. */
async function fetchResource(signal) {
  if (!state.resource) {
    return null;
  }
  const { kind, name } = state.resource;
  const query = { name, replicas: false };
  const resource = await fetchJson(`${PATHS_BY_KIND[kind]}/show`, query, signal);
  const key = JSON.stringify(resource, ["id", "epoch", "moveId", "copies", "state"]);
  if (state.history?.key !== key) {
    const moves = await fetchAllItems("/moves", { name, limit: HISTORY_PAGE_SIZE }, signal);
    state.history = { key, moves };
  }
  const { moves } = state.history;
  const lastMove = await fetchMove(moves.at(-1)?.id, signal);
  return { resource, moves: lastMove ? moves.with(-1, lastMove) : moves };
}

/** Returns the poller of one panel, which is empty while `fetchData` gives null. */
function createPanelPoller(id, fetchData, renderData) {
  const fetchContent = async (signal) => {
    try {
      const data = await fetchData(signal);
      return data ? renderData(data) : [];
    } catch (error) {
      // The selection was renamed or purged, which is no outage.
      if (error instanceof NotFoundError) {
        return createNote(error.message);
      }
      throw error;
    }
  };
  return new Poller(id, [id], fetchContent, (content) => setContent(id, content));
}

export const pollers = {
  // The only request that needs no other node.
  gateway: new Poller(
    "gateway",
    [],
    async (signal) => (await fetch("/healthz", { signal, cache: "no-store" })).text(),
    () => {},
  ),
  health: new Poller("health", ["health", "namespaces"], fetchHealth, showHealth),
  drains: new Poller("drains", ["drains", "throughput"], fetchDrains, showDrains),
  latency: new Poller(
    "push latency",
    ["latency"],
    async (signal) => (await fetchResponse("/metrics", { signal })).text(),
    showLatency,
  ),
  moves: new Poller("moves", ["moves", "cutovers", "diverged"], fetchMoves, showMoves),
  sweeps: new Poller(
    "sweeps",
    ["sweeps", "kept"],
    (signal) => fetchJson("/sweeps", { limit: SWEEP_LIMIT }, signal),
    showSweeps,
  ),
  matches: createPanelPoller("matches", searchResources, renderSearchResults),
  resource: createPanelPoller("resource", fetchResource, renderResource),
  timeline: createPanelPoller(
    "timeline",
    (signal) => fetchMove(state.moveId, signal),
    views.renderTimeline,
  ),
};
