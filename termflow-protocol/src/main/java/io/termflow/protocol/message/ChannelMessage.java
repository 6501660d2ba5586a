package io.termflow.protocol.message;

import io.termflow.core.batch.Batch;
import java.util.List;

/**
 * Messages of the channel from one task of a view to another, or to itself. Each is stamped with
 * the view and term, and the receiving worker checks the stamp before anything else.
 */
public sealed interface ChannelMessage extends Message {
  ChannelId channel();

  record ChannelId(long viewId, long term, int sourceTask, int targetTask) {}

  /** Opens the channel, or resumes it on a new connection. */
  record OpenChannel(ChannelId channel) implements ChannelMessage, Request<ChannelFeedback> {}

  /** What the source task sends. Sequence numbers count from 0 across all exchanges. */
  sealed interface ChannelData extends ChannelMessage {
    long sequence();

    int exchangeIndex();

    long epoch();
  }

  /** {@code cost} is what the batch uses of the exchange's credit. */
  record ChannelBatch(
      ChannelId channel, long sequence, int exchangeIndex, long epoch, long cost, Batch batch)
      implements ChannelData {}

  record ChannelBarrier(ChannelId channel, long sequence, int exchangeIndex, long epoch)
      implements ChannelData {}

  /**
   * Asks for a window of credit in {@code epoch}, because a batch exceeds the exclusive credit.
   *
   * @param requiredEndCost the cumulative cost at the end of a batch that cannot be divided, or 0
   */
  record ChannelDemand(
      ChannelId channel, long sequence, int exchangeIndex, long epoch, long requiredEndCost)
      implements ChannelData {}

  /** What the target's worker sends back. */
  sealed interface ChannelFeedback extends ChannelMessage {}

  /**
   * Accepts the channel or grants credit. The values are cumulative, so repetition is harmless.
   *
   * @param nextSequence everything before it has arrived
   * @param credits by exchange
   */
  record ChannelCredit(ChannelId channel, long nextSequence, List<ExchangeCredit> credits)
      implements ChannelFeedback {}

  /**
   * The sender may always exceed {@code consumedCost} by the exclusive credit. The batches of
   * {@code windowEpoch} may also reach {@code windowEndCost}.
   */
  record ExchangeCredit(long consumedCost, long windowEpoch, long windowEndCost) {}

  /**
   * A retryable refusal; {@code currentTerm} is the highest term that the refusing worker knows.
   */
  record ChannelRefused(ChannelId channel, ReadMessage.RefusalReason reason, long currentTerm)
      implements ChannelFeedback {}
}
