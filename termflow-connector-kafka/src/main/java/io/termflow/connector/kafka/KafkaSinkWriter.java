package io.termflow.connector.kafka;

import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.dataflow.value.Utf8;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Writes records and progress in the transactions of one producer epoch. */
final class KafkaSinkWriter implements SinkWriter {
  private static final String TRANSACTION_TIMEOUT = "transaction.timeout.ms";
  private static final int MIN_TRANSACTION_TIMEOUT_MILLIS = 1000;
  private static final int BUFFER_BYTES = 16 << 20;
  private static final long ABORT_TIMEOUT_SECONDS = 10;
  private static final String EPOCH_HEADER = "termflow-epoch";

  private static final Map<String, String> DEFAULTS =
      Map.of(
          TRANSACTION_TIMEOUT,
          "600000",
          "request.timeout.ms",
          "10000",
          "send.buffer.bytes",
          "-1",
          "retry.backoff.ms",
          "20",
          "buffer.memory",
          Integer.toString(BUFFER_BYTES),
          "max.request.size",
          Integer.toString(BUFFER_BYTES));

  private final SinkTopic topic;
  private final SinkRecordEncoder encoder;
  private final KafkaProducer<byte[], byte[]> producer;

  private final ProducerMemory memory;

  /** A failed send otherwise shows only as the abort of later ones. */
  private final AtomicReference<@Nullable Exception> sendFailure = new AtomicReference<>();

  private final Callback callback = this::handleAcknowledgment;
  private int timeoutMillis;
  private boolean isInTransaction;

  KafkaSinkWriter(SinkContext context, SinkTopic topic) {
    this.topic = topic;
    // It reports unreachable brokers much sooner than the producer.
    TopicDescription existing = topic.findTopic();
    encoder = new SinkRecordEncoder(context.sink(), topic);
    memory =
        new ProducerMemory(
            context.memoryBudget(),
            existing == null
                ? Objects.requireNonNullElse(topic.getOptions().partitionCount(), 1)
                : existing.partitions().size());
    try {
      producer = startProducer();
    } catch (RuntimeException | Error failure) {
      memory.close();
      throw failure;
    }
  }

  /**
   * No request reports the longest transaction that the brokers allow, so this lowers it until they
   * accept.
   */
  private KafkaProducer<byte[], byte[]> startProducer() {
    Properties properties = topic.createProperties(DEFAULTS);
    properties.putIfAbsent("batch.size", Integer.toString(memory.getBatchBytes()));
    // Exactly-once delivery depends on these, so a file cannot override them.
    properties.putAll(
        Map.of(
            "transactional.id",
            topic.getTransactionalId(),
            "enable.idempotence",
            "true",
            "acks",
            "all"));
    timeoutMillis = Integer.parseInt(properties.getProperty(TRANSACTION_TIMEOUT).strip());
    while (true) {
      properties.put(TRANSACTION_TIMEOUT, Integer.toString(timeoutMillis));
      var started =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
      try {
        started.initTransactions();
        return started;
      } catch (RuntimeException failure) {
        started.close(Duration.ZERO);
        if (timeoutMillis <= MIN_TRANSACTION_TIMEOUT_MILLIS || !isTimeoutRefused(failure)) {
          throw failure;
        }
        timeoutMillis = Math.max(MIN_TRANSACTION_TIMEOUT_MILLIS, timeoutMillis / 2);
      }
    }
  }

  /** The producer reports this error code only in the text of a general exception. */
  private static boolean isTimeoutRefused(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains("transaction.max.timeout.ms")
        || (failure.getCause() != null && isTimeoutRefused(failure.getCause()));
  }

  @Override
  public boolean storesProgress() {
    return true;
  }

  @Override
  public @Nullable String readProgress() {
    return topic.<@Nullable String>callBrokers(topic::readProgress);
  }

  @Override
  public void writeChanges(RowChanges changes, Origin origin) {
    List<Header> headers =
        List.of(new RecordHeader(EPOCH_HEADER, Utf8.encode(Long.toString(origin.epoch()))));
    Long timestampMillis = System.currentTimeMillis();
    String name = topic.getOptions().topic();
    runInTransaction(
        () ->
            encoder.encodeRecords(
                changes,
                origin,
                (key, value) -> {
                  Integer partition =
                      key == null
                          ? null
                          : Utils.toPositive(Utils.murmur2(key)) % topic.getPartitionCount();
                  var _ =
                      producer.send(
                          new ProducerRecord<>(
                              name, partition, timestampMillis, key, value, headers),
                          callback);
                  if (!memory.tryAddRecord(
                      (key == null ? 0 : key.length) + (value == null ? 0 : value.length))) {
                    producer.flush();
                    memory.recordFlush();
                  }
                }));
  }

  @Override
  public void commitProgress(String progress) {
    runInTransaction(
        () -> {
          producer.flush();
          producer.sendOffsetsToTransaction(
              topic.createOffsets(progress), new ConsumerGroupMetadata(topic.getGroupId()));
          producer.commitTransaction();
        });
    isInTransaction = false;
    memory.recordFlush();
  }

  private void runInTransaction(Runnable call) {
    topic.runOnBrokers(
        () -> {
          try {
            if (!isInTransaction) {
              topic.prepareTopic();
              producer.beginTransaction();
              isInTransaction = true;
            }
            call.run();
          } catch (KafkaException | IllegalStateException failure) {
            throw sendFailure.get() instanceof KafkaException first ? first : failure;
          }
        });
  }

  private void handleAcknowledgment(RecordMetadata record, @Nullable Exception failure) {
    if (failure == null) {
      topic.getRecords().addRecord(record);
    } else {
      sendFailure.compareAndSet(null, failure);
    }
  }

  /** Divides a long snapshot. The rest of the timeout is for buffered records and the commit. */
  @Override
  public boolean isCommitDue(Origin origin, boolean isEpochEnd, long openMillis) {
    return SinkWriter.super.isCommitDue(origin, isEpochEnd, openMillis)
        || (origin.isSnapshot() && openMillis >= timeoutMillis / 3);
  }

  @Override
  public void checkTarget() {
    topic.runOnBrokers(
        () -> {
          topic.checkTopic();
          topic.getRecords().checkLeaders();
        });
  }

  @Override
  public void close() {
    try (memory;
        topic) {
      if (isInTransaction) {
        abortTransaction();
      }
      topic.runOnBrokers(() -> producer.close(Duration.ZERO));
    }
  }

  /**
   * An open transaction hides the records of every producer that follow it, and a stopped sink
   * opens no writer that would fence it.
   */
  private void abortTransaction() {
    FutureTask<Boolean> abort = new FutureTask<>(producer::abortTransaction, true);
    Thread.ofVirtual().start(abort);
    try {
      abort.get(ABORT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The next writer's fencing or the transaction timeout ends the transaction.
      abort.cancel(true);
    } catch (InterruptedException _) {
      abort.cancel(true);
      Thread.currentThread().interrupt();
    }
  }
}
