package dev.mover.git.fetch;

import com.google.common.collect.ImmutableList;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefRange;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.TagPeeler;
import dev.mover.git.wire.GitRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** Writes capability and ref advertisements. */
final class RefAdvertiser {
  private static final String COMMON_CAPABILITIES =
      "side-band-64k ofs-delta object-format=sha1 agent=mover";
  private static final String RECEIVE_PACK_CAPABILITIES =
      "\0report-status report-status-v2 delete-refs quiet atomic push-options "
          + COMMON_CAPABILITIES;
  private static final String UPLOAD_PACK_CAPABILITIES =
      "\0multi_ack multi_ack_detailed no-done thin-pack side-band shallow deepen-since deepen-not"
          + " deepen-relative no-progress include-tag allow-tip-sha1-in-want"
          + " allow-reachable-sha1-in-want filter "
          + COMMON_CAPABILITIES;
  private static final ImmutableList<String> VERSION_2_CAPABILITIES =
      ImmutableList.of(
          "version 2",
          "agent=mover",
          "ls-refs=unborn",
          "fetch=shallow wait-for-done filter",
          "server-option",
          "object-format=sha1");

  private final RefState state;
  private final TagPeeler peeler;
  private final PacketOutput output;

  RefAdvertiser(RefState state, TagPeeler peeler, PacketOutput output) {
    this.state = state;
    this.peeler = peeler;
    this.output = output;
  }

  void advertiseCommands() throws IOException {
    for (String line : VERSION_2_CAPABILITIES) {
      output.writeLine(line);
    }
    output.writeFlushPacket();
  }

  void advertiseReceivePack() throws IOException {
    output.writeLine("# service=git-receive-pack");
    output.writeFlushPacket();
    writeVersion0Refs(RECEIVE_PACK_CAPABILITIES, Peeling.NONE);
  }

  void advertiseUploadPack() throws IOException {
    peelRefs("");
    output.writeLine("# service=git-upload-pack");
    output.writeFlushPacket();
    Ref head = state.refs().findRef(state.headTarget());
    if (head != null) {
      String capabilities = UPLOAD_PACK_CAPABILITIES + " symref=HEAD:" + state.headTarget();
      output.writeRefLine(head.getId(), Constants.HEAD, capabilities);
    }
    writeVersion0Refs(head == null ? UPLOAD_PACK_CAPABILITIES : "", Peeling.SEPARATE_LINE);
  }

  /** Answers the version 2 command ls-refs. */
  void listRefs(RequestLines arguments) throws IOException {
    Set<String> options = new HashSet<>();
    SortedSet<String> prefixes = new TreeSet<>();
    for (String line; (line = arguments.readLine()) != null; ) {
      if (line.startsWith("ref-prefix ")) {
        prefixes.add(arguments.retainText(line.substring("ref-prefix ".length())));
      } else if (line.equals("peel") || line.equals("symrefs") || line.equals("unborn")) {
        options.add(line);
      } else {
        throw RequestLines.createUnexpectedLineError(line);
      }
    }
    if (prefixes.isEmpty()) {
      prefixes.add("");
    }
    List<String> distinctPrefixes = new ArrayList<>();
    for (String prefix : prefixes) {
      if (distinctPrefixes.isEmpty() || !prefix.startsWith(distinctPrefixes.getLast())) {
        distinctPrefixes.add(prefix);
      }
    }
    if (options.contains("peel")) {
      for (String prefix : distinctPrefixes) {
        peelRefs(prefix);
      }
    }
    if (prefixes.stream().anyMatch(Constants.HEAD::startsWith)) {
      listHead(options);
    }
    if (prefixes.contains(GitRequests.METADATA_PSEUDO_REF)) {
      byte[] digest = state.getMetadataDigest().toBytes().toByteArray();
      output.writeRefLine(ObjectId.fromRaw(digest, 1), GitRequests.METADATA_PSEUDO_REF, "");
    }
    for (String prefix : distinctPrefixes) {
      writeRefs(prefix, "", options.contains("peel") ? Peeling.ATTRIBUTE : Peeling.NONE);
    }
    output.writeFlushPacket();
  }

  /** Memoizes tag targets, so that a damaged object fails the request before its first byte. */
  private void peelRefs(String prefix) throws IOException {
    for (RefRange range : state.refs().selectPrefix(prefix)) {
      if (range.hasAnnotatedTags(peeler)) {
        for (int index = 0; index < range.getRefCount(); index++) {
          range.findTagTarget(index, peeler);
        }
      }
    }
  }

  private void listHead(Set<String> options) throws IOException {
    String suffix = options.contains("symrefs") ? " symref-target:" + state.headTarget() : "";
    Ref head = state.refs().findRef(state.headTarget());
    if (head != null) {
      output.writeRefLine(head.getId(), Constants.HEAD, suffix);
    } else if (options.contains("unborn") && options.contains("symrefs")) {
      output.writeLine("unborn HEAD" + suffix);
    }
  }

  /** The first line carries {@code capabilities}; it is a placeholder if there are no refs. */
  private void writeVersion0Refs(String capabilities, Peeling peeling) throws IOException {
    if (state.refs().getRefCount() == 0) {
      output.writeRefLine(ObjectId.zeroId(), "capabilities^{}", capabilities);
    }
    writeRefs("", capabilities, peeling);
    output.writeFlushPacket();
  }

  /** How the target of an annotated tag is advertised. */
  private enum Peeling {
    NONE,
    SEPARATE_LINE,
    ATTRIBUTE
  }

  private void writeRefs(String prefix, String firstSuffix, Peeling peeling) throws IOException {
    String suffix = firstSuffix;
    for (RefRange range : state.refs().selectPrefix(prefix)) {
      boolean hasTargets = peeling != Peeling.NONE && range.hasAnnotatedTags(peeler);
      int index = 0;
      for (; index < range.getRefCount() && (hasTargets || !suffix.isEmpty()); index++) {
        Ref ref = range.getRef(index);
        ObjectId target = hasTargets ? range.findTagTarget(index, peeler) : null;
        if (target != null && peeling == Peeling.ATTRIBUTE) {
          suffix = " peeled:" + target.name();
        }
        output.writeRefLine(ref.getId(), ref.getName(), suffix);
        suffix = "";
        if (target != null && peeling == Peeling.SEPARATE_LINE) {
          output.writeRefLine(target, ref.getName(), "^{}");
        }
      }
      output.writePackets(range.getPacketLines(index));
    }
  }
}
