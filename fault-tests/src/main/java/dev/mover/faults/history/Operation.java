package dev.mover.faults.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The arguments and the returned values of a call. Every write has a unique value. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Operation.RefWrite.class),
  @JsonSubTypes.Type(Operation.RefRead.class),
  @JsonSubTypes.Type(Operation.Fetch.class),
  @JsonSubTypes.Type(Operation.ReflogRead.class),
  @JsonSubTypes.Type(Operation.PolicyWrite.class),
  @JsonSubTypes.Type(Operation.PolicyRead.class),
  @JsonSubTypes.Type(Operation.PolicyProbe.class),
  @JsonSubTypes.Type(Operation.SshKeyUse.class),
  @JsonSubTypes.Type(Operation.SshKeyRemoval.class),
  @JsonSubTypes.Type(Operation.LfsWrite.class),
  @JsonSubTypes.Type(Operation.LfsRead.class),
  @JsonSubTypes.Type(Operation.BlockWrite.class),
  @JsonSubTypes.Type(Operation.BlockRead.class),
  @JsonSubTypes.Type(Operation.Attach.class),
  @JsonSubTypes.Type(Operation.SetDeleted.class),
  @JsonSubTypes.Type(Operation.StartMove.class),
  @JsonSubTypes.Type(Operation.Repack.class),
  @JsonSubTypes.Type(Operation.ApiRequest.class),
  @JsonSubTypes.Type(Operation.FinalizeImport.class),
  @JsonSubTypes.Type(Operation.FeedRead.class),
  @JsonSubTypes.Type(Operation.Pause.class),
  @JsonSubTypes.Type(Operation.RollForward.class),
  @JsonSubTypes.Type(Operation.Corruption.class),
  @JsonSubTypes.Type(Operation.Fault.class)
})
public sealed interface Operation {
  /** The value of a ref that does not exist. */
  String ABSENT_REF = "0".repeat(40);

  /**
   * A compare-and-set of one ref to a new commit, or its deletion. A deleted {@code ref} is never
   * created again. A push that is not atomic is recorded as one call for each ref.
   *
   * @param force whether {@code newId} is a commit that does not descend from {@code oldId}
   * @param linkedRefs the new values of the other refs of an atomic push. They change only together
   *     with {@code ref}, and may be deleted and created again
   */
  record RefWrite(
      String ref, String oldId, String newId, boolean force, Map<String, String> linkedRefs)
      implements Operation {}

  /** A ref advertisement, which lists every ref. */
  record RefRead(Map<String, String> refs) implements Operation {}

  /** A fetch of a commit that was advertised before. */
  record Fetch(String commitId) implements Operation {}

  /** Consecutive entries up to the newest, oldest first, as an admin token sees them. */
  record ReflogRead(List<Entry> entries) implements Operation {
    public record Entry(
        long position,
        long version,
        long timeMillis,
        String subject,
        String ref,
        String oldId,
        String newId,
        String origin) {}
  }

  /** What a policy can refuse. */
  enum Rule {
    PROTECTED_REF,
    HIDDEN_REF,
    BLOB_LIMIT,
    READ_ONLY
  }

  /** Replaces the policy. No two writes have the same {@code generation}, and the first is 1. */
  record PolicyWrite(long generation, Set<Rule> rules) implements Operation {}

  record PolicyRead(long generation, Set<Rule> rules) implements Operation {}

  /**
   * A push or a listing by a user, between two of the same client's policy reads. Its outcome is
   * REFUSED only if it met one of the rules.
   *
   * @param refusingRules each of these would refuse the push, or hide a listed ref
   * @param newId the commit that only this push writes to {@code ref}; empty for a listing
   */
  record PolicyProbe(
      Set<Rule> refusingRules, String program, String subject, String ref, String newId)
      implements Operation {}

  /**
   * A git command over SSH. Its outcome is REFUSED only if a key was.
   *
   * @param pushedId the commit that only this command pushes; empty for a fetch
   */
  record SshKeyUse(String keyId, String subject, String pushedId) implements Operation {}

  record SshKeyRemoval(String keyId) implements Operation {}

  /** An upload of an LFS object. Unless it {@code isValid}, its content has another oid. */
  record LfsWrite(String oid, long sizeBytes, boolean isValid) implements Operation {}

  /**
   * A lookup or a download of the LFS object {@code oid}, or a listing if that is empty.
   *
   * @param isIntact false if a download had a wrong byte
   */
  record LfsRead(String oid, Set<String> presentOids, boolean isIntact) implements Operation {}

  /**
   * A write or trim. The writes of a volume are numbered from 1.
   *
   * @param rank orders the writes of each block. It equals {@code sequence}, except that concurrent
   *     overlapping writes share their lowest sequence. Those are never trims
   */
  record BlockWrite(
      long attachment, long sequence, int firstBlock, int blockCount, boolean trim, long rank)
      implements Operation {
    public BlockWrite(
        long attachment, long sequence, int firstBlock, int blockCount, boolean trim) {
      this(attachment, sequence, firstBlock, blockCount, trim, sequence);
    }

    boolean containsBlock(int block) {
      return block >= firstBlock && block < firstBlock + blockCount;
    }
  }

  /** For each block, the sequence of the write whose data it holds, or one of the constants. */
  record BlockRead(int firstBlock, List<Long> sequences) implements Operation {
    public static final long ZEROS = 0;
    public static final long INVALID_DATA = -1;

    /** The number of blocks in a chunk group of 512 KiB. */
    public static final int CHUNK_GROUP_BLOCKS = 128;
  }

  record Attach(long attachment) implements Operation {}

  /** A delete or close if {@code deleted}, otherwise a restore or reopen. */
  record SetDeleted(boolean deleted) implements Operation {}

  /** {@code deletable} is true if another client deletes the name, so that it may not exist. */
  record StartMove(String name, String destination, boolean hold, boolean deletable)
      implements Operation {}

  /** {@code pruneMillis} is -1 if nothing is pruned. */
  record Repack(long pruneMillis) implements Operation {}

  record ApiRequest(String path, String body) implements Operation {}

  /** A run of {@code repo import --finalize}. */
  record FinalizeImport() implements Operation {}

  /** A page of the feed of changes. It is {@code complete} if it has reached the feed's end. */
  record FeedRead(Set<String> resourceIds, boolean resync, boolean complete) implements Operation {}

  /**
   * An interval in which linearizable reads showed a copy PAUSED under one pause number.
   *
   * @param memberIds the members of the copy's namespace
   * @param expired whether one leader kept the pause until its timer ended it
   * @param availableSinceMicros the time from which the namespace answered every read
   */
  record Pause(List<String> memberIds, boolean expired, long availableSinceMicros)
      implements Operation {}

  /** The activation of the copy at {@code epoch} while every coordinator was blocked. */
  record RollForward(long epoch) implements Operation {}

  /** An interval in which a replica of the current copy held injected damage. */
  record Corruption(String nodeId, String file, long offset) implements Operation {}

  /** A fault, from its injection to the recovery of the affected nodes. */
  record Fault(String kind, List<String> nodeIds) implements Operation {}
}
