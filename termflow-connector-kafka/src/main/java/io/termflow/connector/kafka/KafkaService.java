package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.formats.MemberHistory;
import io.termflow.protocol.message.CatalogMessage.ReportInputFailure;
import io.termflow.protocol.message.KafkaMessage.GetKafkaReaders;
import io.termflow.protocol.message.KafkaMessage.GetKafkaTables;
import io.termflow.protocol.message.KafkaMessage.KafkaReaders;
import io.termflow.protocol.message.KafkaMessage.KafkaTables;
import io.termflow.protocol.message.KafkaMessage.ReaderState;
import io.termflow.protocol.message.KafkaMessage.ReaderStatus;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.InputFailure;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this frontend's share of the Kafka readers. Every frontend derives the assignment from the
 * live frontends by itself; two that disagree for a moment are harmless (see {@link
 * PartitionWriter}).
 */
public final class KafkaService implements Connection.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaService.class);
  private static final long ASSIGNMENT_INTERVAL_NANOS = 1_000_000_000;

  /** Each report changes the catalog, so an outage under many readers takes several intervals. */
  private static final int MAX_REPORT_COUNT = 16;

  private record ReaderId(long tableId, int readerIndex) {}

  /** A reader and the frontend that should run it. */
  public record PlacedReader(String nodeId, Relation.Table table, ReaderStatus status) {}

  private final ConnectorContext cluster;
  private final Map<ReaderId, KafkaReader> readers = new ConcurrentHashMap<>();
  private volatile Map<ReaderId, Relation.Table> assignedTables = Map.of();

  public KafkaService(ConnectorContext cluster) {
    this.cluster = cluster;
  }

  public void start() {
    Thread.ofPlatform()
        .daemon()
        .name("kafka-assignment")
        .start(
            () -> {
              while (true) {
                try {
                  assignReaders(cluster.callCoordinator(new GetKafkaTables()));
                  if (FeatureVersion.isActive(2)) {
                    reportFailures();
                  }
                } catch (TermflowException failure) {
                  LOGGER.debug("the Kafka readers keep their assignment: {}", failure.getMessage());
                }
                LockSupport.parkNanos(ASSIGNMENT_INTERVAL_NANOS);
              }
            });
  }

  /**
   * Adds the topic's id and the offsets of its start. Fails unless this frontend can reach the
   * topic.
   */
  public static KafkaSource resolveSource(ConnectorContext cluster, KafkaSource source) {
    return callBrokers(
        cluster,
        source,
        (connection, admin) -> {
          TopicDescription topic = connection.describeTopic(admin).join();
          KafkaSource.Start start = source.start();
          if (start == null && CompactionCheck.keepsEveryKey(admin, source)) {
            start = new KafkaSource.Start(0L, 0);
          }
          return source.withResolvedStart(
              topic.topicId().toString(),
              start == null
                  ? List.of()
                  : StartOffsets.listOffsets(
                      admin,
                      source.topic(),
                      IntStream.range(0, topic.partitions().size()).boxed().toList(),
                      start));
        });
  }

  /**
   * Returns {@code source} with start offsets that its topic retains, unless it can be another
   * topic. A table that skips errors keeps its start, and so reports the records that it lacks.
   */
  public static KafkaSource advanceStart(ConnectorContext cluster, KafkaSource source) {
    if (source.skipsErrors()) {
      return source;
    }
    return callBrokers(
        cluster,
        source,
        (connection, admin) -> {
          TopicDescription topic = connection.describeTopic(admin).join();
          String topicId = topic.topicId().toString();
          if (!topicId.equals(source.topicId())) {
            return source;
          }
          List<Integer> indexes = IntStream.range(0, topic.partitions().size()).boxed().toList();
          List<Long> firstOffsets =
              StartOffsets.fetchOffsets(admin, source.topic(), indexes, OffsetSpec.earliest());
          List<Long> stored = source.startOffsets();
          return source.withResolvedStart(
              topicId,
              indexes.stream()
                  .map(
                      index ->
                          Math.max(
                              firstOffsets.get(index),
                              index < stored.size() ? stored.get(index) : 0))
                  .toList());
        });
  }

  /** Fails if {@code altered} adds a column for which the table has ignored values of its topic. */
  public static void checkAddedColumns(ConnectorContext cluster, Relation.Table altered) {
    for (Relation.Table table : cluster.callCoordinator(new GetKafkaTables()).tables()) {
      if (table.id() == altered.id() && table.columns().size() < altered.columns().size()) {
        var history = new MemberHistory(altered);
        Map<String, ProducerPosition> producers = PartitionWriter.listProducers(cluster, table);
        PartitionPosition.addMembers(producers.values(), history);
        KafkaSource source = Objects.requireNonNull(table.kafka());
        Map<Integer, Long> endOffsets = LegacyMembers.listEndOffsets(source, history, producers);
        if (!endOffsets.isEmpty()) {
          history.addSnapshot(
              callBrokers(
                  cluster,
                  source,
                  (connection, _) -> LegacyMembers.readMembers(table, connection, endOffsets)));
        }
        if (history.findUnfilledColumn() instanceof String cause) {
          throw new TermflowException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cause);
        }
      }
    }
  }

  /** Runs {@code call} for a statement, whose error then names the topic and no secret. */
  static <T> T callBrokers(
      ConnectorContext cluster, KafkaSource source, BiFunction<KafkaConnection, Admin, T> call) {
    KafkaConnection connection =
        new KafkaConnection(
            source,
            ClientSettings.getConnectionDirectory(cluster.getConfig()),
            cluster.getMemoryBudget());
    try (Admin admin = connection.createAdmin()) {
      return call.apply(connection, admin);
    } catch (RuntimeException failure) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot read Kafka topic \""
              + source.topic()
              + "\": "
              + connection.describeFailure(failure));
    }
  }

  /**
   * Returns the log partition in which a reader continues {@code producer}. Its name is
   * KIND/TOPIC_ID, followed by /PARTITION unless it concerns the whole topic.
   */
  public static int getProducerPartition(Relation.Table table, int groupCount, String producer) {
    String[] parts = producer.split("/", -1);
    if (parts.length <= 2) {
      return table.partitionCount();
    }
    int rowPartition = Integer.parseInt(parts[2]) % table.partitionCount();
    return producer.startsWith(PartitionWriter.ROW_PRODUCER_PREFIX)
        ? rowPartition
        : KafkaError.getErrorPartition(table, rowPartition, groupCount);
  }

  /** Asks the frontends for the status of every reader in the cluster. */
  public static List<PlacedReader> listReaders(ConnectorContext cluster) {
    KafkaTables catalog = cluster.callCoordinator(new GetKafkaTables());
    List<NodeInfo> frontends = catalog.frontends();
    List<Optional<KafkaReaders>> responses =
        cluster.callNodes(
            frontends.stream().map(NodeInfo::address).toList(), _ -> new GetKafkaReaders());
    List<PlacedReader> placed = new ArrayList<>();
    forEachReader(
        catalog,
        (table, id) -> {
          int owner = selectFrontend(catalog, id);
          Optional<KafkaReaders> response = responses.get(owner);
          placed.add(
              new PlacedReader(
                  frontends.get(owner).nodeId(),
                  table,
                  response.stream()
                      .flatMap(present -> present.readers().stream())
                      .filter(
                          status ->
                              status.tableId() == id.tableId()
                                  && status.readerIndex() == id.readerIndex())
                      .findFirst()
                      .orElse(
                          new ReaderStatus(
                              table.id(),
                              table.name(),
                              id.readerIndex(),
                              response.isPresent() ? ReaderState.STARTING : ReaderState.UNREACHABLE,
                              null,
                              0,
                              List.of()))
                      .withStopsOf(table)));
        });
    return placed;
  }

  @Override
  public CompletableFuture<? extends Message> handleRequest(
      Connection connection, Request<?> request) {
    return request instanceof GetKafkaReaders
        ? CompletableFuture.completedFuture(
            new KafkaReaders(readers.values().stream().map(KafkaReader::getStatus).toList()))
        : Connection.Handler.super.handleRequest(connection, request);
  }

  /**
   * Returns the statuses of this frontend's readers, with the stops that were known a second ago.
   */
  public List<ReaderStatus> listStatuses() {
    List<ReaderStatus> statuses = new ArrayList<>();
    assignedTables.forEach(
        (id, table) -> {
          if (readers.get(id) instanceof KafkaReader reader) {
            statuses.add(reader.getStatus().withStopsOf(table));
          }
        });
    return statuses;
  }

  private void assignReaders(KafkaTables catalog) {
    NodeConfig config = cluster.getConfig();
    Map<ReaderId, Relation.Table> assigned = new HashMap<>();
    forEachReader(
        catalog,
        (table, id) -> {
          if (catalog
              .frontends()
              .get(selectFrontend(catalog, id))
              .nodeId()
              .equals(config.nodeId())) {
            assigned.put(id, table);
          }
        });
    for (ReaderId id : List.copyOf(readers.keySet())) {
      if (!assigned.containsKey(id)) {
        Objects.requireNonNull(readers.remove(id)).stop();
      }
    }
    assignedTables = assigned;
    assigned.forEach(
        (id, table) ->
            readers.computeIfAbsent(
                id,
                _ -> {
                  KafkaReader reader =
                      new KafkaReader(
                          cluster,
                          table,
                          id.readerIndex(),
                          ClientSettings.getConnectionDirectory(config),
                          () -> assignedTables.size());
                  reader.start();
                  return reader;
                }));
  }

  /** Makes the failures in the catalog those of this frontend's readers. */
  private void reportFailures() {
    List<ReportInputFailure> reports = new ArrayList<>();
    assignedTables.forEach(
        (id, table) -> {
          InputFailure reported =
              Objects.requireNonNull(table.kafka()).findFailure(id.readerIndex());
          InputFailure failure = Objects.requireNonNull(readers.get(id)).findFailure(reported);
          if (!Objects.equals(failure, reported)) {
            // A start or an end precedes a changed cause.
            reports.add(
                failure == null || reported == null ? 0 : reports.size(),
                new ReportInputFailure(table.id(), id.readerIndex(), failure));
          }
        });
    reports.stream().limit(MAX_REPORT_COUNT).forEach(cluster::changeCatalog);
  }

  private static void forEachReader(
      KafkaTables catalog, BiConsumer<Relation.Table, ReaderId> visitor) {
    for (Relation.Table table :
        catalog.frontends().isEmpty() ? List.<Relation.Table>of() : catalog.tables()) {
      for (int index = 0; index < Objects.requireNonNull(table.kafka()).readerCount(); index++) {
        visitor.accept(table, new ReaderId(table.id(), index));
      }
    }
  }

  private static int selectFrontend(KafkaTables catalog, ReaderId id) {
    return Math.floorMod(id.tableId() + id.readerIndex(), catalog.frontends().size());
  }
}
