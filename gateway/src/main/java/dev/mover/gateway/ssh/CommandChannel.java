package dev.mover.gateway.ssh;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mover.gateway.auth.Claims;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.sshd.client.future.DefaultOpenFuture;
import org.apache.sshd.client.future.OpenFuture;
import org.apache.sshd.common.SshConstants;
import org.apache.sshd.common.channel.RequestHandler.Result;
import org.apache.sshd.common.channel.exception.SshChannelOpenException;
import org.apache.sshd.common.io.IoInputStream;
import org.apache.sshd.common.io.IoOutputStream;
import org.apache.sshd.common.util.buffer.Buffer;
import org.apache.sshd.server.Environment;
import org.apache.sshd.server.ExitCallback;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.command.AsyncCommand;
import org.jspecify.annotations.Nullable;

/** A session channel that runs one command on a virtual thread, and refuses every other request. */
final class CommandChannel extends ChannelSession {
  /** The first block of input, the buffers of a long response, and the thread. */
  private static final int CHANNEL_BYTES = 384 << 10;

  /** Git's status for a fatal error. */
  private static final int FAILURE_STATUS = 128;

  private static final int MAX_PROTOCOL_LENGTH = 1024;

  private final CommandService commands;
  private final ClientConnection connection;
  private volatile @Nullable ChannelInput input;
  private volatile @Nullable String gitProtocol;

  CommandChannel(CommandService commands, ClientConnection connection) {
    super(List.of());
    this.commands = commands;
    this.connection = connection;
  }

  @Override
  protected OpenFuture doInit(Buffer buffer) {
    ChannelInput created = ChannelInput.tryCreate(this, connection.getAccount(), CHANNEL_BYTES);
    if (created == null) {
      connection.disconnectIfIdle();
      OpenFuture refusal = new DefaultOpenFuture(this, futureLock);
      refusal.setException(
          new SshChannelOpenException(
              getChannelId(),
              SshConstants.SSH_OPEN_RESOURCE_SHORTAGE,
              ClientConnection.NO_MEMORY_REASON));
      return refusal;
    }
    input = created;
    setDataReceiver(created);
    connection.beginChannel();
    addCloseFutureListener(
        _ -> {
          created.abort();
          connection.endChannel();
        });
    return super.doInit(buffer);
  }

  @Override
  protected Result handleInternalRequest(String requestType, boolean wantReply, Buffer buffer)
      throws IOException {
    return List.of("env", CHANNEL_EXEC, CHANNEL_SHELL).contains(requestType)
        ? super.handleInternalRequest(requestType, wantReply, buffer)
        : Result.ReplyFailure;
  }

  @Override
  protected Result handleEnvParsed(String name, String value) {
    if (!name.equals("GIT_PROTOCOL") || value.length() > MAX_PROTOCOL_LENGTH) {
      return Result.ReplyFailure;
    }
    gitProtocol = value;
    return Result.ReplySuccess;
  }

  /** Answers like an unknown command, so that `ssh -T` tells users who they are. */
  @Override
  protected Result handleShellParsed(String request) throws IOException {
    return handleExecParsed(request, "");
  }

  @Override
  protected Result handleExecParsed(String request, String commandLine) throws IOException {
    commandInstance = new ChannelCommand(commandLine);
    return prepareChannelCommand(request, commandInstance);
  }

  private final class ChannelCommand implements AsyncCommand {
    private final String commandLine;
    private @Nullable ExitCallback exitCallback;

    ChannelCommand(String commandLine) {
      this.commandLine = commandLine;
    }

    @Override
    public void start(ChannelSession channel, Environment environment) {
      Thread.startVirtualThread(this::runCommand);
    }

    private void runCommand() {
      int status = FAILURE_STATUS;
      try {
        Optional<String> failure =
            connection.findClaims().map(this::runAs).orElse(Optional.of("the SSH key is revoked"));
        if (failure.isPresent()) {
          new ChannelOutput(asyncErr).write(("mover: " + failure.get() + "\n").getBytes(UTF_8));
        } else {
          status = 0;
        }
      } catch (IOException e) {
        log.debug("Cannot report a failure on {}: {}", CommandChannel.this, e.getMessage());
      } finally {
        Objects.requireNonNull(exitCallback).onExit(status);
      }
    }

    private Optional<String> runAs(Claims claims) {
      return commands.runCommand(
          new CommandService.Request(
              claims,
              commandLine,
              gitProtocol,
              Objects.requireNonNull(input).asInputStream(),
              new ChannelOutput(asyncOut)));
    }

    @Override
    public void setExitCallback(ExitCallback callback) {
      exitCallback = callback;
    }

    /** The closed streams end the thread. A push that has arrived in full still finishes. */
    @Override
    public void destroy(ChannelSession channel) {}

    // The command uses the streams of its channel.

    @Override
    public void setIoInputStream(IoInputStream stream) {}

    @Override
    public void setIoOutputStream(IoOutputStream stream) {}

    @Override
    public void setIoErrorStream(IoOutputStream stream) {}

    @Override
    public void setInputStream(InputStream stream) {}

    @Override
    public void setOutputStream(OutputStream stream) {}

    @Override
    public void setErrorStream(OutputStream stream) {}
  }
}
