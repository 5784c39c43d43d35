package dev.mover.gateway.api;

import com.google.common.base.Ascii;
import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.auth.Subjects;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.ssh.PublicKeyFile;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.TokenRevocation;
import java.io.IOException;
import java.security.PublicKey;
import java.util.List;
import java.util.function.Supplier;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;

/** Users' SSH keys, and the gateways' host key. */
record SshKeyRoutes(
    DirectoryClient directory, DirectoryCache cache, Topology topology, PublicKey hostKey) {
  static final String REMOVAL_PATH = "/ssh-keys/remove";

  record KeyView(
      String id,
      String fingerprint,
      String subject,
      String scope,
      String resource,
      String type,
      String comment,
      long addedAtMillis) {
    static KeyView from(SshKey key) {
      return new KeyView(
          key.getId(),
          key.getFingerprint(),
          key.getSubject(),
          (key.getCanWrite() ? Scope.WRITE : Scope.READ).toString(),
          key.getResource(),
          key.getType(),
          key.getComment(),
          key.getAddedAtMillis());
    }
  }

  record HostKeyView(String publicKey, String fingerprint) {}

  List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost("/ssh-keys", this::addKey, "publicKey", "subject", "scope", "resource"),
        ApiRoute.forGet("/ssh-keys", this::listKeys, "subject", "limit", "cursor"),
        ApiRoute.forPost(REMOVAL_PATH, this::removeKey, "key"),
        ApiRoute.forGet("/ssh-host-key", _ -> describeHostKey()));
  }

  private KeyView addKey(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    String text = parameters.getString("publicKey");
    PublicKeyFile file = parseArgument(() -> PublicKeyFile.parse(text));
    String fingerprint = parseArgument(file::computeFingerprint);
    Scope scope = parameters.getEnum("scope", List.of(Scope.READ, Scope.WRITE));
    String subject = parameters.getString("subject");
    TokenRoutes.checkNoViolation(Subjects.findViolation(subject));
    TokenRoutes.checkIssuerCount(request.claims());
    String resource = parameters.getString("resource");
    Claims claims =
        request
            .claims()
            .deriveToken(scope, TokenRoutes.resolveResource(directory, resource), Claims.NO_EXPIRY);
    UpgradeCheck.checkAllNodesUpgraded(topology, "an SSH key");
    SshKey.Builder key =
        SshKey.newBuilder()
            .setId(claims.tokenId())
            .setFingerprint(fingerprint)
            .setSubject(subject)
            .setCanWrite(scope == Scope.WRITE)
            .setResourceId(claims.resourceId())
            .setResource(resource)
            .addAllIssuerIds(claims.issuerIds())
            .setType(file.type())
            .setComment(file.comment());
    return KeyView.from(
        DirectoryCalls.executeOrThrow(directory, request.createCommand().setAddSshKey(key))
            .getSshKey());
  }

  private Page<KeyView> listKeys(ApiRequest request) throws IOException {
    String subject = request.parameters().getStringOrEmpty("subject");
    DirectoryPage page =
        queryKeys(request.createPageQuery().setTable(DirectoryQuery.Table.SSH_KEYS));
    return Page.of(
        page.getSshKeysList().stream()
            .filter(key -> subject.isEmpty() || key.getSubject().equals(subject))
            .map(KeyView::from),
        page);
  }

  /** Succeeds for a removed key too, so that a caller can repeat it. */
  private KeyView removeKey(ApiRequest request) throws IOException {
    String selector = parseSelector(request.parameters().getString("key").strip());
    SshKey key =
        queryKeys(DirectoryQuery.newBuilder().setSshKey(selector)).getSshKeysList().stream()
            .findFirst()
            .orElseThrow(
                () -> HttpError.notFound("no SSH key has the id or fingerprint " + selector));
    DirectoryCalls.executeOrThrow(
        directory,
        request
            .createCommand()
            .setRevokeToken(TokenRevocation.newBuilder().setTokenId(key.getId())));
    cache.addRevocation(key.getId());
    return KeyView.from(key);
  }

  private DirectoryPage queryKeys(DirectoryQuery.Builder query) throws IOException {
    if (topology.getClusterView().getDirectoryFeatureLevel() < FeatureLevel.RELEASE_0_4) {
      UpgradeCheck.checkAllNodesUpgraded(topology, "an SSH key");
    }
    return directory.query(query.build());
  }

  private static String parseSelector(String text) throws HttpError {
    if (!PublicKeyFile.isIdOrFingerprint(text)) {
      return parseArgument(() -> PublicKeyFile.parse(text).computeFingerprint());
    }
    return text.startsWith("SHA256:") ? text.replace("=", "") : Ascii.toLowerCase(text);
  }

  private HostKeyView describeHostKey() {
    return new HostKeyView(PublicKeyEntry.toString(hostKey), KeyUtils.getFingerPrint(hostKey));
  }

  private static <T> T parseArgument(Supplier<T> parser) throws HttpError {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw HttpError.invalidArgument(String.valueOf(e.getMessage()));
    }
  }
}
