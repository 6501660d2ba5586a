package io.termflow.connector.kafka;

import static io.termflow.connector.kafka.TopicIdentity.UNKNOWN;
import static io.termflow.connector.kafka.TopicIdentity.chooseStoredId;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.TermflowException;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class TopicIdentityTest {
  private static final String OLD_POSITION = "kafka-rows/" + UNKNOWN + "/0";

  @Test
  void brokerUpgradeKeepsPositionsUntilTopicIsReplaced() {
    assertEquals("first", chooseStoredId("first", Set.of()));
    assertEquals(UNKNOWN, chooseStoredId("first", Set.of(OLD_POSITION)));
    Set<String> producers = Set.of(OLD_POSITION, "kafka-topic-alias/first");
    assertEquals(UNKNOWN, chooseStoredId("first", producers));
    assertEquals(UNKNOWN, chooseStoredId(UNKNOWN, producers));
    assertEquals("second", chooseStoredId("second", producers));
  }

  @Test
  void brokerWithoutTopicIdsContinuesOnlyStoredTopic() {
    assertEquals(
        "first", chooseStoredId(UNKNOWN, Set.of("kafka-rows/first/0", "kafka-rows/first/1")));
    assertThrows(
        TermflowException.class,
        () -> chooseStoredId(UNKNOWN, Set.of(OLD_POSITION, "kafka-rows/second/0")));
  }
}
