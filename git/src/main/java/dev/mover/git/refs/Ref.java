package dev.mover.git.refs;

import org.eclipse.jgit.lib.ObjectId;

/** A ref's name, as a binary string, and its value. */
public final class Ref {
  private final String name;
  private final ObjectId id;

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
}
