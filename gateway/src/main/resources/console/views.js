// Each function turns API objects into the content of one panel.

import { createBar, createChart } from "./charts.js";
import {
  createBadge,
  createButton,
  createElement,
  createNote,
  createTable,
  formatMessage,
} from "./dom.js";
import {
  formatBandwidth,
  formatCount,
  formatDuration,
  formatSize,
  formatTimestamp,
} from "./format.js";
import { computeLatencies, computeThroughputs } from "./series.js";

const MAX_KEPT_ROW_COUNT = 200;

const STATE_COLORS = {
  MOVING: "active",
  RECLAIMING: "active",
  BLOCKED: "failed",
  EMPTY: "healthy",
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

export function renderState(state) {
  return createBadge(state, STATE_COLORS[state] ?? "muted");
}

export function formatOptional(value, formatValue) {
  return value === null ? "–" : formatValue(value);
}

export function renderHealth(nodes) {
  const { directory = [], coordinator = [], gateway = [] } = Object.groupBy(nodes, getRole);
  const countReady = (members) => members.filter((node) => node.ready).length;
  const hasMajority = countReady(directory) * 2 > directory.length;
  const spares = nodes.filter((node) => node.role === "storage" && node.namespace === null);
  const roles = [
    ["Directory", directory, !hasMajority && "No majority: creates and new moves wait"],
    [
      "Coordinators",
      coordinator,
      !countReady(coordinator) && "No coordinator is running: no move or sweep makes progress",
    ],
    ["Gateways", gateway],
    ...(spares.length ? [["Spares", spares]] : []),
  ];
  return createTable(roles, {
    Role: ([label]) => label,
    Nodes: ([, members, outage]) => [
      outage ? createBadge(outage, "failed") : [],
      members.map(renderMember),
    ],
  });
}

function getRole(node) {
  return node.role;
}

/** `nodes` have just been probed, whereas a namespace's members are as of their heartbeats. */
export function renderNamespaces(namespaces, nodes) {
  const nodesById = new Map(nodes.map((node) => [node.id, node]));
  const columns = {
    Name: ({ name }) => createButton(name, "top", { "data-namespace": name }),
    State: ({ available, state }) =>
      renderState(available || state === "LOST" ? state : "UNAVAILABLE"),
    Resources: (namespace) => formatCount(namespace.resourceCount),
    Copies: (namespace) => formatCount(namespace.copyCount),
    "Writes/s": (namespace) => formatCount(namespace.writesPerSecond),
    Disk: renderDisk,
    Replicas: ({ members, replacement }) => [
      members.map((node) => renderMember(nodesById.get(node.id) ?? node)),
      replacement ? createBadge(`${replacement.spare} replaces ${replacement.node}`, "warning") : [],
    ],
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

function createLineSeries(name, color, points, formatValue) {
  return {
    label: `${name} ${formatOptional(points.at(-1)?.value ?? null, formatValue)}`,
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

function renderMoveButton(move, action) {
  return createButton(move.name, action, { "data-move-id": move.id });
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
  return page.nextCursor ? createNote("Only the oldest are shown; 'mover move list' has all.") : [];
}

export function renderMovePage(page) {
  return [renderTruncation(page), renderMoves(page.items)];
}

export function renderLatestMoves(moves, limit) {
  const note = createNote(`Only the latest ${limit} are shown; 'mover move list' has all.`);
  return [moves.length > limit ? note : [], renderMoves(moves.slice(-limit).reverse())];
}

export function renderMoves(moves) {
  const columns = {
    Name: (move) => renderMoveButton(move, "timeline"),
    Route: (move) => `${move.from} → ${move.to}`,
    State: (move) => renderState(move.state),
    Copied: (move) => formatSize(move.transferredBytes),
    Timeline: renderPhases,
    Cutover: (move) => formatOptional(getCutoverMillis(move), formatDuration),
    Detail: (move) => move.detail,
  };
  return createTable(moves, columns, "No moves.");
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
    createElement("h3", {}, `Move ${move.id} of ${move.name}`, createButton("Close", "timeline")),
    createElement("p", {}, renderState(move.state), `${formatSize(move.transferredBytes)} copied`),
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
  return [renderTruncation(page), createTable(page.items, columns, "No old copy has diverged.")];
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

/** `sweep` is the latest sweep or audit, if there is one. */
export function renderKeptCopies(sweep) {
  if (!sweep) {
    return createNote("No sweep has run.");
  }
  const { dryRun, startedAtMillis, keptCount, reclaimedCount, unexplainedCount } = sweep;
  const copies = sweep.kept.slice(0, MAX_KEPT_ROW_COUNT);
  const paths = sweep.unexplained.slice(0, MAX_KEPT_ROW_COUNT);
  const savedPaths = sweep.saved.slice(0, MAX_KEPT_ROW_COUNT);
  const shownCount = copies.length + paths.length + savedPaths.length;
  return [
    createNote(
      `${dryRun ? "Audit" : "Sweep"} of ${formatTimestamp(startedAtMillis)}: ` +
        `${formatCount(reclaimedCount)} ${dryRun ? "eligible" : "reclaimed"}, ` +
        `${formatCount(keptCount)} kept, ${formatCount(unexplainedCount)} unexplained.`,
    ),
    shownCount < keptCount + unexplainedCount + sweep.savedCount
      ? createNote(`Only ${shownCount} are shown; 'mover audit' has more.`)
      : [],
    sweep.errors.map(createNote),
    createTable([...Map.groupBy(copies, (copy) => `${copy.namespace} ${copy.reason}`).values()], {
      Names: (group) => group.map((copy) => copy.name || copy.resourceId).join(", "),
      Namespace: ([copy]) => copy.namespace,
      Reason: ([copy]) => formatMessage(copy.reason),
    }),
    createTable(paths, { Node: (entry) => entry.node, "Unexplained path": (entry) => entry.path }),
    createTable(savedPaths, { Node: (entry) => entry.node, "Saved by a repair": (entry) => entry.path }),
  ];
}

export function renderSweeps({ items, nextCursor }) {
  const columns = {
    Started: (sweep) => formatTimestamp(sweep.startedAtMillis),
    Duration: (sweep) => formatDuration(sweep.finishedAtMillis - sweep.startedAtMillis),
    Reclaimed: (sweep) => formatCount(sweep.reclaimedCount),
    Kept: (sweep) => formatCount(sweep.keptCount),
    Diverged: (sweep) => formatCount(sweep.divergedCount),
    Unexplained: (sweep) => formatCount(sweep.unexplainedCount),
    Errors: (sweep) => sweep.errors.join("; "),
  };
  const note = createNote(`Only the latest ${items.length} are shown; 'mover sweep list' has more.`);
  return [nextCursor ? note : [], createTable(items, columns, "No sweep has run.")];
}
