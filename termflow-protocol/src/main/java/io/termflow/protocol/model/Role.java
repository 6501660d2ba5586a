package io.termflow.protocol.model;

/** The function of a node in the cluster. */
public enum Role {
  COORDINATOR,
  WORKER,
  LOG,
  FRONTEND
}
