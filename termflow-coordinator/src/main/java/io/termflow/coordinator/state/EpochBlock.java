package io.termflow.coordinator.state;

import io.termflow.coordinator.state.RetainedEpochs.PastEpoch;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.HeapSizes;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.model.CommittedEpoch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Successive epochs of an {@link EpochHistory}, compressed. They differ only in a few numbers.
 *
 * @param spans the chunks of all these epochs
 * @param holderIds the owners and holders that they name
 */
record EpochBlock(
    long firstEpoch,
    long lastEpoch,
    int epochCount,
    List<ChunkSpan> spans,
    List<String> holderIds,
    byte[] content) {
  record Content(List<PastEpoch> epochs) {}

  EpochBlock {
    holderIds = holderIds.stream().map(String::intern).toList();
  }

  /** {@code epochs} must be ascending, and not empty. */
  static EpochBlock compressEpochs(List<PastEpoch> epochs) {
    List<CommittedEpoch> committed = epochs.stream().map(PastEpoch::epoch).toList();
    byte[] encoded = RecordCodec.encode(Content.class, new Content(epochs));
    return new EpochBlock(
        committed.getFirst().epoch(),
        committed.getLast().epoch(),
        epochs.size(),
        List.copyOf(ChunkLocations.mergeSpans(committed, List.of())),
        List.copyOf(ChunkLocations.listNamedHolders(committed)),
        readStream(new DeflaterInputStream(new ByteArrayInputStream(encoded))));
  }

  List<PastEpoch> decompressEpochs() {
    byte[] encoded = readStream(new InflaterInputStream(new ByteArrayInputStream(content)));
    return RecordCodec.decode(Content.class, encoded).epochs();
  }

  long estimateBytes() {
    return HeapSizes.estimateBytes(this, String.class::isInstance);
  }

  private static byte[] readStream(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
  }
}
