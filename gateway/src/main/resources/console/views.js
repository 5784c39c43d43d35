// Each function turns API objects into the content of one panel.

import { createBar, createChart } from "./charts.js";
import { createBadge, createElement, createNote, createTable } from "./dom.js";
import {
  formatBandwidth,
  formatCount,
  formatDuration,
  formatSize,
  formatTimestamp,
} from "./format.js";
import {
  computeLatencies,
  computeThroughput,
  computeThroughputs,
} from "./series.js";

const STATE_COLORS = {
  RUNNING: "active",
  COPYING: "active",
  CUTOVER: "warning",
  HELD: "warning",
  PAUSED: "warning",
  SWITCHED: "healthy",
  COMPLETED: "healthy",
  INTACT: "healthy",
  OPEN: "healthy",
  ABORTED: "failed",
  DIVERGED: "failed",
  FAILED: "failed",
  MODIFIED: "failed",
  UNAVAILABLE: "failed",
  LOST: "failed",
  UNREACHABLE: "failed",
};

function renderState(state) {
  return createBadge(state, STATE_COLORS[state] ?? "muted");
}

function formatOptional(value, formatValue) {
  return value === null ? "–" : formatValue(value);
}

export function renderNamespaces(namespaces) {
  const columns = {
    Name: (namespace) => namespace.name,
    State: ({ available, state }) =>
      renderState(available || state === "LOST" ? state : "UNAVAILABLE"),
    Resources: (namespace) => formatCount(namespace.resourceCount),
    Copies: (namespace) => formatCount(namespace.copyCount),
    "Writes/s": (namespace) => formatCount(namespace.writesPerSecond),
    Disk: renderDisk,
    Replicas: (namespace) => namespace.members.map(renderMember),
  };
  return createTable(namespaces, columns, "No storage node has registered a namespace.");
}

function renderDisk({ freeBytes, capacityBytes }) {
  const fraction = 1 - freeBytes / capacityBytes;
  return [
    createBar([{ fraction, color: fraction > 0.9 ? "failed" : "muted" }]),
    capacityBytes ? `${formatSize(freeBytes)} free of ${formatSize(capacityBytes)}` : "no report",
  ];
}

function renderMember({ id, ready, leader, repairBacklog }) {
  if (!ready) {
    return createBadge(`${id} not ready`, "failed");
  }
  const label = leader ? `${id} leader` : id;
  return repairBacklog
    ? createBadge(`${label}, ${formatCount(repairBacklog)} to repair`, "warning")
    : createBadge(label, "healthy");
}

export function renderDrains(samples) {
  const drains = samples.at(-1).drains;
  const columns = {
    Namespace: (drain) => drain.namespace,
    State: (drain) => renderState(drain.state),
    Progress: ({ movedCount, failedCount, totalCount }) => [
      createBar([
        { fraction: movedCount / totalCount, color: "active" },
        { fraction: failedCount / totalCount, color: "failed" },
      ]),
      `${formatCount(movedCount)} of ${formatCount(totalCount)}`,
    ],
    Active: (drain) => `${drain.activeCount} of ${drain.concurrency}`,
    Failed: (drain) => formatCount(drain.failedCount),
    Copied: (drain) => formatSize(drain.movedBytes + drain.activeBytes),
    Throughput: (drain) =>
      formatOptional(
        drain.state === "RUNNING" ? computeThroughput(samples, drain) : null,
        formatBandwidth,
      ),
    Limit: (drain) => formatOptional(drain.maxBytesPerSecond || null, formatBandwidth),
    ETA: (drain) => formatOptional(drain.estimatedRemainingMillis, formatDuration),
  };
  return [
    createTable(drains, columns, "No drain has been started."),
    createTable(
      drains.flatMap((drain) => drain.failures),
      {
        "Failed resource": (failure) => failure.name,
        Attempts: (failure) => failure.attemptCount,
        Reason: (failure) => failure.reason,
      },
    ),
  ];
}

function createLineSeries(name, color, points, formatValue) {
  return {
    label: `${name} ${formatValue(points.at(-1)?.value ?? 0)}`,
    color,
    points,
    connected: true,
  };
}

export function renderThroughput(samples) {
  const series = createLineSeries("latest", "active", computeThroughputs(samples), formatBandwidth);
  return createChart([series], formatBandwidth, "No drain has run since this page was opened.");
}

export function renderLatency(samples) {
  const seriesList = [
    createLineSeries("p50", "healthy", computeLatencies(samples, 0.5), formatDuration),
    createLineSeries("p99", "active", computeLatencies(samples, 0.99), formatDuration),
  ];
  return createChart(seriesList, formatDuration, "No push since this page was opened.");
}

function getCutoverMillis({ firstPauseAtMillis, activatedAtMillis }) {
  return firstPauseAtMillis && activatedAtMillis ? activatedAtMillis - firstPauseAtMillis : null;
}

export function renderCutovers(moves) {
  const points = moves
    .map((move) => ({ timeMillis: move.activatedAtMillis, value: getCutoverMillis(move) }))
    .filter((point) => point.value !== null)
    .sort((left, right) => left.value - right.value);
  const medianMillis = points[Math.floor(points.length / 2)]?.value ?? 0;
  const label = `pause to activation, median ${formatDuration(medianMillis)}`;
  return createChart(
    [{ label, color: "warning", points }],
    formatDuration,
    "No move has cut over.",
  );
}

function renderMoveButton(move, panel) {
  return createElement("button", { "data-panel": panel, "data-move-id": move.id }, move.name);
}

/** Draws the time spent queued, copying and in cutover. */
function renderPhases(move) {
  const endMillis =
    move.activatedAtMillis || move.switchedAtMillis || move.finishedAtMillis || Date.now();
  const totalMillis = Math.max(1, endMillis - move.createdAtMillis);
  const times = [
    move.createdAtMillis,
    move.startedAtMillis,
    move.firstPauseAtMillis,
    endMillis,
  ].map((timeMillis) => timeMillis || endMillis);
  const segments = ["muted", "active", "warning"].map((color, index) => ({
    color,
    fraction: (times[index + 1] - times[index]) / totalMillis,
  }));
  return [createBar(segments), formatDuration(totalMillis)];
}

function renderTruncation(page) {
  return page.nextCursor ? createNote("The oldest are shown; 'mover move list' has all.") : [];
}

export function renderMoves(page) {
  const columns = {
    Name: (move) => renderMoveButton(move, "timeline"),
    Route: (move) => `${move.from} → ${move.to}`,
    State: (move) => renderState(move.state),
    Copied: (move) => formatSize(move.transferredBytes),
    Timeline: renderPhases,
    Cutover: (move) => formatOptional(getCutoverMillis(move), formatDuration),
    Detail: (move) => move.detail,
  };
  return [createTable(page.items, columns, "No moves."), renderTruncation(page)];
}

export function renderTimeline(move) {
  const events = [
    ["Created", move.createdAtMillis],
    ["Copy started", move.startedAtMillis],
    ["Cutover started", move.firstPauseAtMillis],
    ["Destination activated", move.activatedAtMillis],
    ["Source retired", move.switchedAtMillis],
    [renderState(move.state), move.finishedAtMillis],
  ];
  return [
    createElement("h3", {}, `Move ${move.id} of ${move.name}`),
    createTable(
      events.filter(([, timeMillis]) => timeMillis),
      {
        Event: ([label]) => label,
        Time: ([, timeMillis]) => formatTimestamp(timeMillis),
        Elapsed: ([, timeMillis]) => formatDuration(timeMillis - move.createdAtMillis),
      },
    ),
    createNote(`Pauses: ${move.pauseCount}. ${move.detail}`),
  ];
}

export function renderDivergedMoves(page) {
  const columns = {
    Name: (move) => renderMoveButton(move, "diff"),
    "Old copy": (move) => move.from,
    Found: (move) => formatTimestamp(move.finishedAtMillis),
    Reason: (move) => move.detail,
  };
  return [createTable(page.items, columns, "No old copy has diverged."), renderTruncation(page)];
}

export function renderDiff(diff) {
  const command = `mover move resolve ${diff.moveId} --save --fingerprint ${diff.fingerprint}`;
  return [
    createElement("h3", {}, `${diff.name} in ${diff.namespace}`),
    createNote(`Compared with ${diff.comparedWith}.`),
    createTable(diff.replicas, {
      Replica: (replica) => replica.node,
      Condition: (replica) => renderState(replica.condition),
      Differences: (replica) => formatCount(replica.differenceCount),
      Path: (replica) => replica.path,
    }),
    createTable(diff.refs, {
      Replica: (ref) => ref.node,
      Ref: (ref) => ref.ref,
      Actual: (ref) => ref.actual ?? "absent",
      Expected: (ref) => ref.expected ?? "absent",
    }),
    createTable(diff.ranges, {
      Replica: (range) => range.node,
      "Byte offset": (range) => formatCount(range.offset),
      Length: (range) => formatSize(range.length),
    }),
    createTable(diff.problems, {
      Replica: (problem) => problem.node,
      Problem: (problem) => problem.detail,
    }),
    createElement("p", {}, "To keep the differences: ", createElement("code", {}, command)),
  ];
}

export function renderSweeps(sweeps) {
  const columns = {
    Started: (sweep) => formatTimestamp(sweep.startedAtMillis),
    Duration: (sweep) => formatDuration(sweep.finishedAtMillis - sweep.startedAtMillis),
    Reclaimed: (sweep) => formatCount(sweep.reclaimedCount),
    Kept: (sweep) => formatCount(sweep.keptCount),
    Diverged: (sweep) => formatCount(sweep.divergedCount),
    Unexplained: (sweep) => formatCount(sweep.unexplainedCount),
    Errors: (sweep) => sweep.errors.join("; "),
  };
  return createTable(sweeps, columns, "No sweep has run.");
}
