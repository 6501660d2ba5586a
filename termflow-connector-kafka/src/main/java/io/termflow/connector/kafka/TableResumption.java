package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage.ResumeInput;
import io.termflow.protocol.message.KafkaMessage.GetKafkaTables;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.InputStop;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * Runs {@code ALTER TABLE ... RESUME}. It moves a stored position only if that is still the one of
 * its stop, and then restarts the readers. A repeat after a failure therefore moves nothing twice.
 */
public final class TableResumption {
  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final KafkaSource source;

  private TableResumption(ConnectorContext cluster, Relation.Table table) {
    this.cluster = cluster;
    this.table = table;
    source = Objects.requireNonNull(table.kafka());
  }

  /**
   * Continues the partitions of {@code offsets} at those offsets. Without any, it passes each gap
   * and invalid position as its stop proposes, and the readers try each stopped record again.
   */
  public static void resumeTable(
      ConnectorContext cluster, Relation.Table named, Map<Integer, Long> offsets) {
    Relation.Table table =
        cluster.callCoordinator(new GetKafkaTables()).tables().stream()
            .filter(current -> current.id() == named.id() && current.name().equals(named.name()))
            .findFirst()
            .orElseThrow(
                () ->
                    new TermflowException(
                        SqlState.STALE_CATALOG,
                        "table \"" + named.name() + "\" was dropped or renamed"));
    var resumption = new TableResumption(cluster, table);
    List<InputStop> stops = resumption.selectStops(offsets);
    if (!stops.isEmpty()) {
      resumption.movePositions(stops, offsets);
    } else {
      // The statement fails if the readers cannot continue either.
      KafkaService.callBrokers(
          cluster,
          resumption.source,
          (connection, admin) -> connection.describeTopic(admin).join());
    }
    cluster.changeCatalog(
        new ResumeInput(table.id(), stops.stream().map(InputStop::partition).toList()));
  }

  private List<InputStop> selectStops(Map<Integer, Long> offsets) {
    if (offsets.isEmpty()) {
      return source.stops().stream()
          .filter(stop -> stop.partition() != InputStop.WHOLE_TABLE)
          .filter(
              stop -> getKind(stop) == KafkaError.Kind.GAP || getKind(stop).invalidatesPosition())
          .toList();
    }
    List<InputStop> stops = new ArrayList<>();
    offsets.forEach(
        (partition, offset) -> {
          InputStop stop = source.findStop(partition);
          if (stop == null) {
            throw new TermflowException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                describePartition(partition) + " is not stopped");
          } else if (getKind(stop).invalidatesPosition() || offset > stop.offset()) {
            stops.add(stop);
          } else if (offset < stop.offset()) {
            throw new TermflowException(
                SqlState.INVALID_PARAMETER_VALUE,
                "offset "
                    + offset
                    + " would repeat records, because "
                    + describePartition(partition)
                    + " is stopped at offset "
                    + stop.offset());
          }
        });
    return stops;
  }

  private void movePositions(List<InputStop> stops, Map<Integer, Long> offsets) {
    List<Integer> partitions = stops.stream().map(InputStop::partition).toList();
    long requestMillis = cluster.getWallMicros() / 1000;
    List<List<Long>> bounds =
        KafkaService.callBrokers(
            cluster,
            source,
            (_, admin) ->
                Stream.of(OffsetSpec.earliest(), OffsetSpec.latest())
                    .map(spec -> StartOffsets.fetchOffsets(admin, source.topic(), partitions, spec))
                    .toList());
    Map<String, ProducerPosition> producers = PartitionWriter.listProducers(cluster, table);
    for (int index = 0; index < stops.size(); index++) {
      InputStop stop = stops.get(index);
      long endOffset = bounds.getLast().get(index);
      boolean isGap = getKind(stop) == KafkaError.Kind.GAP;
      // Retention continues while a partition is stopped.
      long nextOffset =
          offsets.getOrDefault(
              stop.partition(),
              isGap || getKind(stop) == KafkaError.Kind.TOPIC_REPLACED
                  ? Math.max(stop.resumeOffset(), bounds.getFirst().get(index))
                  : stop.resumeOffset());
      if (nextOffset > endOffset) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "offset "
                + nextOffset
                + " is after the end offset "
                + endOffset
                + " of "
                + describePartition(stop.partition()));
      }
      var writer =
          new PartitionWriter(
              cluster, table, stop.stream(), stop.partition(), producers, new AtomicLong());
      if (writer.getStoredOffset() == stop.offset()) {
        if (isGap) {
          writer.position.acceptedGapEndOffset = endOffset;
          writer.position.caughtUpMillis = requestMillis;
        }
        try {
          writer.storeSkip(new StopException(stop), nextOffset);
        } catch (CompletionException failure) {
          throw TermflowException.from(failure);
        }
      }
    }
  }

  private String describePartition(int partition) {
    return "partition " + partition + " of table \"" + table.name() + "\"";
  }

  private static KafkaError.Kind getKind(InputStop stop) {
    return KafkaError.Kind.valueOf(stop.kind());
  }
}
