// A drain's status, progress and controls. The API words the status.

import { createBar } from "./charts.js";
import { createButton, createElement, createNote, createTable, formatMessage } from "./dom.js";
import { formatBandwidth, formatCount, formatDuration, formatSize } from "./format.js";
import { computeCopiedBytes, computeThroughput } from "./series.js";
import { formatOptional, renderState } from "./views.js";

/** The number of failures that the API includes in a drain. */
const INLINE_FAILURE_COUNT = 100;

const LIMIT_LABELS = {
  WINDOW: "Its time window",
  PLAN: "Earlier drains of the plan",
  BANDWIDTH: "The bandwidth limit",
  CONCURRENCY: "The concurrency limit",
  SOURCE: "The source's disks or links",
  DESTINATIONS: "The destinations' speed",
  DESTINATION_SPACE: "No destination with space",
  MOVE_LATENCY: "The duration of small moves",
  LAST_MOVES: "Its last moves",
};

export function renderDrains(samples) {
  const drains = samples.at(-1).drains.toSorted((a, b) => b.startedAtMillis - a.startedAtMillis);
  const plans = Map.groupBy(drains, (drain) => drain.planId ?? drain.namespace);
  return drains.length === 0
    ? createNote("No drain has been started.")
    : [...plans.values()].map((plan) => [
        plan.length > 1 ? renderPlan(plan) : [],
        // A drain that has not had its turn has only its row in the plan.
        plan
          .filter((drain) => drain.limitedBy !== "PLAN" || drain.verdict === "BLOCKED")
          .map((drain) => renderDrain(drain, samples)),
      ]);
}

function renderPlan(drains) {
  const sumField = (field) => drains.reduce((sum, drain) => sum + drain[field], 0);
  const emptyCount = drains.filter((drain) => drain.safeToSwitchOff).length;
  const summary =
    `Plan: ${emptyCount} of ${drains.length} namespaces are empty; ` +
    `${formatCount(sumField("movedCount"))} of ${formatCount(sumField("totalCount"))} resources ` +
    `and ${formatSize(sumField("movedBytes"))} have moved`;
  return createElement(
    "article",
    { class: "plan", "data-key": drains[0].planId },
    createElement("h3", {}, summary),
    createElement(
      "div",
      { class: "scrollable" },
      createTable(drains, {
        Namespace: (drain) => drain.namespace,
        Status: (drain) => renderState(drain.verdict),
        Progress: renderProgressBar,
        Window: (drain) => formatOptional(drain.window, (text) => `${text} UTC`),
        "Limited by": describeLimit,
      }),
    ),
  );
}

export function renderEmptyHosts({ emptyHosts, emptyNodes, uncheckedNodes }) {
  return [
    createElement("p", {}, `Hosts with only empty namespaces: ${emptyHosts.join(", ") || "none"}`),
    createNote(`Empty nodes: ${emptyNodes.join(", ") || "none"}`),
    uncheckedNodes.length ? createNote(`Unchecked disks: ${uncheckedNodes.join(", ")}`) : [],
  ];
}

function describeLimit({ limitedBy }) {
  return LIMIT_LABELS[limitedBy] ?? "–";
}

function renderProgressBar({ movedCount, failedCount, totalCount }) {
  return [
    createBar([
      { fraction: movedCount / totalCount, color: "active" },
      { fraction: failedCount / totalCount, color: "failed" },
    ]),
    `${formatCount(movedCount)} of ${formatCount(totalCount)}`,
  ];
}

function renderDrain(drain, samples) {
  return createElement(
    "article",
    { "data-key": drain.namespace },
    createElement("h3", {}, drain.namespace, renderState(drain.verdict)),
    createElement("p", { class: "summary" }, drain.summary),
    createElement("ul", {}, drain.blockers.map((blocker) => renderBlocker(blocker, drain))),
    createElement("p", {}, drain.nextCommand ? ["Next: ", renderCommand(drain.nextCommand)] : []),
    renderProgress(drain, samples),
    createElement("div", { class: "scrollable" }, renderFailures(drain)),
    ["RUNNING", "PAUSED", "FAILED"].includes(drain.state) ? renderControls(drain) : [],
  );
}

function renderCommand(command) {
  return createElement("code", {}, command);
}

function renderBlocker({ reason, command, count, names }, { nextCommand }) {
  const omitted = count > names.length ? ` and ${formatCount(count - names.length)} more` : "";
  return createElement(
    "li",
    {},
    formatMessage(reason),
    command && command !== nextCommand ? [": ", renderCommand(command)] : [],
    names.length ? createNote(`Affects ${names.join(", ")}${omitted}`) : [],
  );
}

function renderProgress(drain, samples) {
  const throughput = drain.state === "RUNNING" ? computeThroughput(samples, drain) : null;
  return createTable([drain], {
    Moves: () => drain.state,
    Progress: renderProgressBar,
    Active: () => `${drain.activeCount} of ${drain.concurrency}`,
    Failed: () => formatCount(drain.failedCount),
    Copied: () => formatSize(computeCopiedBytes(samples, drain)),
    Throughput: () => formatOptional(throughput, formatBandwidth),
    Limit: () => formatOptional(drain.maxBytesPerSecond || null, formatBandwidth),
    "Limited by": describeLimit,
    ETA: () => formatOptional(drain.estimatedRemainingMillis, formatDuration),
  });
}

function renderFailures({ namespace, failures }) {
  const path = `/api/v1/drains/${namespace}/failures`;
  return [
    failures.length >= INLINE_FAILURE_COUNT
      ? createNote(`Only the first ${failures.length} failures are shown; ${path} has all.`)
      : [],
    createTable(failures, {
      Resource: (failure) => failure.name,
      Outcome: (failure) => (failure.permanent ? "failed" : "is being retried"),
      Attempts: (failure) => failure.attemptCount,
      Reason: (failure) => formatMessage(failure.reason),
    }),
  ];
}

function renderControls({ namespace, state }) {
  const target = { "data-namespace": namespace };
  const createField = (label, attributes) =>
    createElement("label", {}, label, createElement("input", { type: "number", ...attributes }));
  const createControl = (label, action, isEnabled) =>
    createButton(label, action, isEnabled ? target : { ...target, disabled: "" });
  return createElement(
    "form",
    target,
    createControl("Pause", "pause", state === "RUNNING"),
    createControl("Resume", "resume", state !== "RUNNING"),
    createButton("Cancel…", "cancel", target),
    createField("Limit, MiB/s (0: none) ", { name: "bandwidth", min: 0, max: 1e6, step: "any" }),
    createField("Concurrency ", { name: "concurrency", min: 1 }),
    createElement("button", {}, "Apply"),
  );
}
