package io.termflow.protocol.model;

/** The state of a view's subgraph. */
public enum ViewState {
  STARTING,
  RUNNING,
  RESETTING,
  SUSPENDED
}
