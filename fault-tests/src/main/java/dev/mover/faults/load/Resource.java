package dev.mover.faults.load;

/** A repository or volume of the workload. */
public record Resource(Kind kind, String name, String id) {
  /** The API paths of a kind of resource. */
  public enum Kind {
    REPOSITORY("/repositories", "/delete", "/restore"),
    VOLUME("/volumes", "/close", "/reopen");

    final String path;
    final String deletePath;
    final String restorePath;

    Kind(String path, String deleteSuffix, String restoreSuffix) {
      this.path = path;
      this.deletePath = path + deleteSuffix;
      this.restorePath = path + restoreSuffix;
    }
  }

  public String getHistoryKey() {
    return name + "#" + id;
  }
}
