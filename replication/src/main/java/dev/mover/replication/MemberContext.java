package dev.mover.replication;

import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.proto.Member;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.RpcClient;
import dev.mover.runtime.Setting;

/** What all parts of one member share. */
record MemberContext(RaftOptions options, LogStore store, Lifecycle lifecycle, RpcClient client) {
  /** Returns this member. Its disk id can change until the recovery gate has been passed. */
  Member getLocalMember() {
    return Memberships.createMember(options.localNode(), getDiskId());
  }

  String getNodeId() {
    return options.localNode().getNodeId();
  }

  String getDiskId() {
    return store.getState().getDiskId();
  }

  String getGroupId() {
    return store.getState().getGroupId();
  }

  int getFeatureLevel() {
    return FeatureLevel.fromField(store.getState().getFeatureLevel());
  }

  <T> T getSetting(Setting<T> setting) {
    return options.settings().get(setting);
  }

  /** Makes the log durable, or halts. */
  void flushLog() {
    lifecycle.writeLog(store::flush);
  }
}
