package io.termflow.dataflow.operator.topn;

import io.termflow.dataflow.plan.Ranking;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Visits the rows of a group in their order, and finds those that can never be among its first: a
 * row is dominated if enough rows precede it and expire no earlier.
 */
final class Dominance {
  private final Ranking ranking;
  private final long positionCount;

  /** The latest expiry seconds of the positions before the current peers. */
  private final PriorityQueue<Long> latestSeconds = new PriorityQueue<>();

  private final List<Long> peerSeconds = new ArrayList<>();

  Dominance(Ranking ranking, long positionCount) {
    this.ranking = ranking;
    this.positionCount = positionCount;
  }

  void startGroup() {
    latestSeconds.clear();
    peerSeconds.clear();
  }

  /** Announces that the next row follows all that were added. */
  void finishPeers() {
    if (ranking == Ranking.DENSE_RANK && !peerSeconds.isEmpty()) {
      latestSeconds.add(Collections.max(peerSeconds));
    } else {
      latestSeconds.addAll(peerSeconds);
    }
    peerSeconds.clear();
    while (latestSeconds.size() > positionCount) {
      latestSeconds.remove();
    }
  }

  boolean isDominated(long expirySecond) {
    return latestSeconds.size() == positionCount
        && (positionCount == 0 || latestSeconds.element() >= expirySecond);
  }

  /** Counts a row once, whatever its weight, which only keeps more rows. */
  void addRow(long expirySecond) {
    peerSeconds.add(expirySecond);
  }
}
