package dev.mover.git.refs;

import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;

/** Follows annotated tags. */
@FunctionalInterface
public interface TagPeeler {
  /** Returns the first object behind {@code id} that is not a tag, which may be {@code id}. */
  ObjectId peelTags(ObjectId id) throws IOException;
}
