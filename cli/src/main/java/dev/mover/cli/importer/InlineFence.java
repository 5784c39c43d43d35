package dev.mover.cli.importer;

import java.util.regex.Pattern;

/**
 * Adds the fence to the text of an existing shell hook. A hook that is moved instead sees its
 * subdirectories as symbolic links, which find(1) does not enter. Scripts are binary strings.
 */
final class InlineFence {
  private static final String START_LINE = "# Inserted by 'mover repo import --finalize'.\n";
  private static final Pattern SHELL_SHEBANG =
      Pattern.compile("#!\\h*\\S*/(env\\h+)?(ba|da)?sh(\\h.*)?\\n");
  private static final Pattern FIND_WITHOUT_LINKS =
      Pattern.compile("(?m)^[^#\\n]*(?<![.\\w])find[ \\t]+(?!-[HL])");

  private InlineFence() {}

  static boolean containsFence(String script) {
    return script.contains(START_LINE);
  }

  static boolean isShellScript(String script) {
    return SHELL_SHEBANG.matcher(script).lookingAt();
  }

  static boolean callsFindWithoutLinks(String script) {
    return script.startsWith("#!") && FIND_WITHOUT_LINKS.matcher(script).find();
  }

  /** Returns {@code script} with the checks of {@code fenceScript}, in a subshell. */
  static String insertFence(String script, String fenceScript) {
    String checks =
        fenceScript.substring(
            fenceScript.indexOf("hook_name="),
            fenceScript.indexOf("[ -z \"$MOVER_FENCE_PROBE\" ]"));
    int bodyStart = script.indexOf('\n') + 1;
    return script.substring(0, bodyStart)
        + START_LINE
        + "(\nset +efu\n"
        + checks
        + ") </dev/null || exit 1\n[ -z \"${MOVER_FENCE_PROBE-}\" ] || exit 0\n"
        + "# End of the insertion.\n"
        + script.substring(bodyStart);
  }
}
