package dev.mover.git.pack.object;

/** A decoded object. {@code type} is one of JGit's OBJ_ constants; {@code content} is shared. */
@SuppressWarnings("ArrayRecordComponent")
public record GitObject(int type, byte[] content) {}
