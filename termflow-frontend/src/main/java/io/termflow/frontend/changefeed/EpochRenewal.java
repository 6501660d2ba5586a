package io.termflow.frontend.changefeed;

import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.ChangeMessage.RenewEpochs;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps the epochs of a step retained for as long as it takes to read or send it. */
public final class EpochRenewal {
  /** With the time for which a client may block, this stays below the retention of an epoch. */
  private static final long INTERVAL_MILLIS = 20_000;

  private final ClusterGateway cluster;
  private final EpochStep step;
  private long renewalMillis;

  public EpochRenewal(ClusterGateway cluster, EpochStep step) {
    this.cluster = cluster;
    this.step = step;
    renewalMillis = cluster.getMonotonicMillis();
  }

  public void renewIfDue(Cancellation cancellation) {
    if (cluster.getMonotonicMillis() - renewalMillis >= INTERVAL_MILLIS) {
      renewalMillis = cluster.getMonotonicMillis();
      List<Long> epochs =
          Stream.of(step.from(), step.to())
              .filter(Objects::nonNull)
              .map(CommittedEpoch::epoch)
              .toList();
      cluster.callCoordinator(new RenewEpochs(step.viewId(), epochs), cancellation);
    }
  }
}
