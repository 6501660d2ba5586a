package io.termflow.protocol.model;

/** What the operating system says about another node's process on the same machine. */
public enum ProcessState {
  /** A thread runs, or waits for a processor or for the disk, as during a garbage collection. */
  BUSY,
  /** All threads sleep. */
  IDLE,
  /** Stopped by a signal or a debugger. */
  STOPPED,
  /** The process is not visible from here. */
  UNKNOWN
}
