package io.termflow.consensus;

/**
 * The fact that the leader of {@code term} has given up its lease for good, so that its followers
 * need not wait for that to expire. Members pass it on in their probes.
 *
 * @param successorIndex a member that has all of the leader's entries, or -1
 */
record Resignation(long term, int successorIndex) {
  static final Resignation NONE = new Resignation(0, -1);
}
