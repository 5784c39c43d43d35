package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SortedMap;
import org.eclipse.jgit.lib.ObjectId;

/** The refs and HEAD's target at one version of a repository. Names are binary strings. */
record RefSnapshot(SortedMap<String, ObjectId> refs, String headTarget) {
  static final RefSnapshot ABSENT = new RefSnapshot(Collections.emptySortedMap(), "");

  /** Returns the lines "ID NAME", which are the refs of both a bundle and a packed-refs file. */
  byte[] encodeRefs() {
    StringBuilder lines = new StringBuilder();
    refs.forEach((name, id) -> lines.append(id.name()).append(' ').append(name).append('\n'));
    return lines.toString().getBytes(ISO_8859_1);
  }

  String hashRefs() {
    return Hashing.sha256().hashBytes(encodeRefs()).toString();
  }

  /** Returns whether this differs from {@code other} only by additional refs. */
  boolean includes(RefSnapshot other) {
    return headTarget.equals(other.headTarget)
        && refs.entrySet().containsAll(other.refs.entrySet());
  }

  Set<ObjectId> collectIds() {
    return new LinkedHashSet<>(refs.values());
  }

  /** Returns the values of the refs, without those that a ref of {@code previous} has. */
  Set<ObjectId> collectNewIds(RefSnapshot previous) {
    return Sets.difference(collectIds(), previous.collectIds()).immutableCopy();
  }
}
