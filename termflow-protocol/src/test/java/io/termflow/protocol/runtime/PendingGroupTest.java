package io.termflow.protocol.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PendingGroupTest {
  /** An inherited default method would never reach the member. */
  @Test
  void overridesEveryMethodOfTheGroup() {
    assertEquals(
        List.of(),
        Arrays.stream(PendingGroup.class.getMethods())
            .filter(Method::isDefault)
            .map(Method::getName)
            .toList());
  }
}
