// A drain's status, progress and controls. The API words the status.

import { createBar } from "./charts.js";
import { createButton, createElement, createNote, createTable } from "./dom.js";
import { formatBandwidth, formatCount, formatDuration, formatSize } from "./format.js";
import { computeCopiedBytes, computeThroughput } from "./series.js";
import { formatOptional, renderState } from "./views.js";

/** The number of failures that the API includes in a drain. */
const INLINE_FAILURE_COUNT = 100;

export function renderDrains(samples) {
  const drains = samples.at(-1).drains;
  return drains.length === 0
    ? createNote("No drain has been started.")
    : drains
        .toSorted((left, right) => right.startedAtMillis - left.startedAtMillis)
        .map((drain) => renderDrain(drain, samples));
}

function renderDrain(drain, samples) {
  return createElement(
    "article",
    { "data-key": drain.namespace },
    createElement("h3", {}, drain.namespace, renderState(drain.verdict)),
    createElement("p", { class: "summary" }, drain.summary),
    createElement("ul", {}, drain.blockers.map(renderBlocker)),
    createElement("p", {}, drain.nextCommand ? ["Next: ", renderCommand(drain.nextCommand)] : []),
    renderProgress(drain, samples),
    createElement("div", { class: "scrollable" }, renderFailures(drain)),
    ["RUNNING", "PAUSED", "FAILED"].includes(drain.state) ? renderControls(drain) : [],
  );
}

function renderCommand(command) {
  return createElement("code", {}, command);
}

function renderBlocker({ reason, command, count, names }) {
  const omitted = count > names.length ? ` and ${formatCount(count - names.length)} more` : "";
  return createElement(
    "li",
    {},
    reason,
    command ? [": ", renderCommand(command)] : [],
    names.length ? createNote(`Affects ${names.join(", ")}${omitted}`) : [],
  );
}

function renderProgress(drain, samples) {
  const { movedCount, failedCount, totalCount } = drain;
  const throughput = drain.state === "RUNNING" ? computeThroughput(samples, drain) : null;
  return createTable([drain], {
    Moves: () => drain.state,
    Progress: () => [
      createBar([
        { fraction: movedCount / totalCount, color: "active" },
        { fraction: failedCount / totalCount, color: "failed" },
      ]),
      `${formatCount(movedCount)} of ${formatCount(totalCount)}`,
    ],
    Active: () => `${drain.activeCount} of ${drain.concurrency}`,
    Failed: () => formatCount(failedCount),
    Copied: () => formatSize(computeCopiedBytes(samples, drain)),
    Throughput: () => formatOptional(throughput, formatBandwidth),
    Limit: () => formatOptional(drain.maxBytesPerSecond || null, formatBandwidth),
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
      "Failed resource": (failure) => failure.name,
      Attempts: (failure) => failure.attemptCount,
      Reason: (failure) => failure.reason,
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
