/**
 * The records, guards and planners of the move protocol. Nothing here does I/O, starts a thread or
 * reads a clock, and every rule applies to repositories and volumes alike.
 *
 * <h2>Reading order</h2>
 *
 * <ol>
 *   <li>{@code namespace.proto}: the record of a copy, and the commands that change it.
 *   <li>{@code CopyTransitions} and {@code Copies}: the guard of each command, and the facts that
 *       stay true once they are recorded.
 *   <li>{@code Admission} and {@code ReceiptLog}: the requests that a copy serves.
 *   <li>{@code MovePlanner} and {@code SweepPlanner}: the fact from another log that each step
 *       waits for.
 *   <li>{@code MoveTransitions} and {@code ResourceTransitions}: epochs, routes and names.
 *   <li>{@code ReplicaState}: when a member repairs its files and from where, and when it may
 *       truncate its log. No repair lowers a replica's version or overwrites a modified old copy.
 *   <li>{@code ReconciliationPlanner} and {@code NamespaceReconciler}: how a group that has lost
 *       entries in an operator's recovery, even a Seal, restores the facts below before it serves.
 * </ol>
 *
 * <h2>Why the promises hold</h2>
 *
 * <dl>
 *   <dt>At most one copy accepts writes, and none during a pause
 *   <dd>Write needs an ACTIVE copy. Activate is built only from a sealed source. Seal needs the
 *       pin, which one move holds at a time, and no command undoes it. So a destination becomes
 *       ACTIVE only after its source has stopped for ever. The exception is an operator's recovery
 *       that loses committed entries, which may include a Seal. The recovered group then seals the
 *       copy again from the facts in the other logs.
 *   <dt>An acknowledged write survives a move
 *   <dd>Each write raises the version, in the same log as Seal. Seal needs the destination's
 *       verified version and digest to be the source's, and stores any later changes until Retire.
 *       Activate needs the sealed version and digest. Discard follows only Abort, and the source
 *       records at most one of Abort and Seal for an epoch.
 *   <dt>Reads never return to an older value
 *   <dd>Only an ACTIVE or PAUSED copy serves reads, and a destination starts at the version at
 *       which its source was sealed. A stale route leads to a sealed record, which names its
 *       successor.
 *   <dt>A delayed block write never overwrites a later one
 *   <dd>Admission needs the write's attachment and session to be current. Raising either is itself
 *       a versioned write, so it is ordered with the block writes and moves with the volume.
 *   <dt>An old copy is deleted only if it matches
 *   <dd>Reclaim needs a report from every member, and any report that differs from the sealed
 *       digest makes the copy DIVERGED. A pinned or STAGING copy passes the guard of neither
 *       Quarantine nor Purge. The leader proposes no Reclaim until every replica of the current
 *       copy is intact, or the resource is purged.
 *   <dt>A pause ends, and a move never half-applies
 *   <dd>Resume is safe at any time, because Seal checks the version and not the pause. Before Seal
 *       a move can abort; after it, anyone can send the remaining steps. A receipt makes a replayed
 *       write apply at most once. Most moves need no Pause: the source's leader delays writes in
 *       memory ({@code WriteGate}), and a write that passes that gate only makes Seal fail.
 * </dl>
 *
 * <h2>What the other modules must provide</h2>
 *
 * <ul>
 *   <li>{@code replication}: each log applies the same durable commands in the same order on every
 *       member, and a read after ReadIndex sees every earlier commit.
 *   <li>{@code storage}: the evidence in a command is true. The members of a Verify hold a durable,
 *       verified replica ({@code RestoreService}), and the reports of a Reclaim come from the files
 *       in quarantine ({@code InspectionService}). The leader adds its own digest to Seal and its
 *       member list to Reclaim ({@code CommandService}). Each member follows {@code ReplicaState}.
 *   <li>{@code gateway}: a replay keeps its request id and its known version ({@code
 *       RoutedRequest}).
 *   <li>{@code git} and {@code volume}: applying a change is deterministic, and the {@link
 *       dev.mover.protocol.Digest} covers every ref or every chunk. A block write with an unknown
 *       outcome is fenced by a new session before it fails ({@code WriteSession}).
 * </ul>
 */
package dev.mover.protocol;
