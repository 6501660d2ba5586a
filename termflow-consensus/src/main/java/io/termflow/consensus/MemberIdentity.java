package io.termflow.consensus;

import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * A member's index in its group. A connection begins with that of its receiver, and a member stores
 * its own once the group differs from the founding one.
 */
record MemberIdentity(String groupId, int index, MemberSet members) {
  private static final String PATH = "raft-members";

  /** Returns null if the member's settings still describe its group. */
  static @Nullable MemberIdentity readIdentity(Disk disk) {
    return disk.exists(PATH)
        ? DiskFormat.RAFT_MEMBERS.decodeRecord(
            MemberIdentity.class, disk.readFile(PATH), "file " + PATH)
        : null;
  }

  void writeIdentity(Disk disk) {
    disk.replaceFile(PATH, DiskFormat.RAFT_MEMBERS.encodeRecord(MemberIdentity.class, this, 256));
  }
}
