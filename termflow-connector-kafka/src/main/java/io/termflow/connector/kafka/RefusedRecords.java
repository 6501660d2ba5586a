package io.termflow.connector.kafka;

import io.termflow.protocol.message.LogMessage.MergeProblem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The upserts for which the log has refused a write. The refusal ends the reader's session, and the
 * next one rejects those records. It is thread-safe.
 */
final class RefusedRecords {
  private record RecordId(int partition, long offset) {}

  private final Map<RecordId, String> messages = new ConcurrentHashMap<>();

  void addProblems(List<MergeProblem> problems) {
    problems.forEach(
        problem ->
            messages.put(new RecordId(problem.partition(), problem.offset()), problem.message()));
  }

  /** Returns why {@code record} was refused, or null. The log decides again at the next attempt. */
  @Nullable String takeMessage(ConsumerRecord<?, ?> record) {
    return messages.isEmpty()
        ? null
        : messages.remove(new RecordId(record.partition(), record.offset()));
  }
}
