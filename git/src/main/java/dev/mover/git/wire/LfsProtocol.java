package dev.mover.git.wire;

/** The names of Git LFS's HTTP protocol, and of the gateway's extensions of it. */
public final class LfsProtocol {
  public static final String MEDIA_TYPE = "application/vnd.git-lfs+json";

  /** Follows a repository's name in the path of its LFS server. */
  public static final String SERVER_PATH_SUFFIX = ".git/info/lfs";

  /** Below the server's path. A GET lists the objects; an object is at "/" and its oid. */
  public static final String OBJECTS_PATH = "/objects";

  public static final String BATCH_PATH = OBJECTS_PATH + "/batch";

  /** Optional. The request is refused unless the name belongs to the repository with this id. */
  public static final String RESOURCE_ID_HEADER_NAME = "Mover-Resource-Id";

  public static final int MAX_BATCH_OBJECT_COUNT = 1000;

  private LfsProtocol() {}
}
