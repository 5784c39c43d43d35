package dev.mover.gateway.ssh;

import com.google.common.base.CharMatcher;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.HttpError;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A command that a client may run. No shell interprets it. */
record SshCommand(Program program, String repositoryName, Scope scope) {
  enum Program {
    UPLOAD_PACK,
    RECEIVE_PACK,
    LFS_AUTHENTICATE
  }

  private static final int MAX_LENGTH = 1024;

  /** Git quotes the path, and git-lfs does not. Old versions of git-lfs append an object id. */
  private static final Pattern SYNTAX =
      Pattern.compile(
          "git[- ](?<program>upload-pack|receive-pack|lfs-authenticate) +"
              + "(?<quote>['\"]?)(?<path>[^'\"\\s\\p{Cc}]+)\\k<quote>"
              + "(?: +(?<operation>upload|download)(?: +[0-9a-f]{64})?)? *");

  static SshCommand parse(String text) throws HttpError {
    Matcher matcher = SYNTAX.matcher(text);
    if (text.length() > MAX_LENGTH
        || !matcher.matches()
        || matcher.group("program").startsWith("lfs") == (matcher.group("operation") == null)) {
      throw HttpError.invalidArgument(
          "there is no shell; the only commands are git-upload-pack 'NAME', git-receive-pack 'NAME' and git-lfs-authenticate NAME upload|download");
    }
    String name = CharMatcher.is('/').trimFrom(matcher.group("path")).replaceFirst("\\.git$", "");
    return switch (matcher.group("program")) {
      case "upload-pack" -> new SshCommand(Program.UPLOAD_PACK, name, Scope.READ);
      case "receive-pack" -> new SshCommand(Program.RECEIVE_PACK, name, Scope.WRITE);
      default ->
          new SshCommand(
              Program.LFS_AUTHENTICATE,
              name,
              matcher.group("operation").equals("upload") ? Scope.WRITE : Scope.READ);
    };
  }
}
