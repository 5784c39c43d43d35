package dev.mover.git.refs;

import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** A ref's name, as a binary string, and its value. */
public final class Ref {
  private final String name;
  private final ObjectId id;
  private volatile @Nullable ObjectId peeledId;

  public Ref(String name, ObjectId id) {
    this.name = name;
    this.id = id;
  }

  public String getName() {
    return name;
  }

  public ObjectId getId() {
    return id;
  }

  /** Returns the object behind an annotated tag, or null if the value is not one. Memoized. */
  public @Nullable ObjectId findTagTarget(TagPeeler peeler) throws IOException {
    ObjectId peeled = peeledId;
    if (peeled == null) {
      peeled = RefNames.isBranch(name) ? id : peeler.peelTags(id);
      peeledId = peeled;
    }
    return peeled.equals(id) ? null : peeled;
  }
}
