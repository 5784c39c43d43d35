package dev.mover.replication.context;

import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.proto.Member;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.config.Setting;

/** What all parts of one member share. */
public record MemberContext(
    RaftOptions options, LogStore store, Lifecycle lifecycle, RpcClient client) {
  /** Returns this member. Its disk id can change until the recovery barrier has been passed. */
  public Member getLocalMember() {
    return Memberships.createMember(options.localNode(), getDiskId());
  }

  public String getNodeId() {
    return options.localNode().getNodeId();
  }

  public String getDiskId() {
    return store.getState().getDiskId();
  }

  public String getGroupId() {
    return store.getState().getGroupId();
  }

  public int getFeatureLevel() {
    return FeatureLevel.fromField(store.getState().getFeatureLevel());
  }

  public <T> T getSetting(Setting<T> setting) {
    return options.settings().get(setting);
  }

  /** Makes the log durable, or halts. */
  public void flushLog() {
    lifecycle.writeLog(store::flush);
  }
}
