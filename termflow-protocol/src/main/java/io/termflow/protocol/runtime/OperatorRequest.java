package io.termflow.protocol.runtime;

/**
 * A decision that an operator passes to a running node as a file in its data directory, because the
 * cluster serves no SQL while the node waits for it. The node accepts it by renaming the file.
 */
public enum OperatorRequest {
  /** A Raft member stops waiting for its missing peers. */
  ACCEPT_LOSS("accept-loss"),
  /** The coordinator leader continues without the log servers' confirmations, until they return. */
  ABANDON_LOG("abandon-log");

  private final String commandName;

  OperatorRequest(String commandName) {
    this.commandName = commandName;
  }

  public String getRequestPath() {
    return commandName + ".requested";
  }

  public String getAcceptancePath() {
    return commandName + ".accepted";
  }

  /** Returns the command line that makes this request of the node with {@code config}. */
  public String formatCommand(NodeConfig config) {
    return "termflow " + commandName + " --data-dir " + config.dataDirectory();
  }

  /** Returns whether the request was pending. Blocks on the disk. */
  public boolean tryAccept(Disk disk) {
    if (!disk.exists(getRequestPath())) {
      return false;
    }
    disk.renameFile(getRequestPath(), getAcceptancePath());
    return true;
  }

  /** Removes the request of a command that was killed; a running one repeats its request. */
  public void discardRequest(Disk disk) {
    disk.deleteFile(getRequestPath());
  }
}
