package io.termflow.testkit.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.codec.FeatureVersion;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.schema.StoredName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fails if a message, plan or disk format changes under a feature version that is frozen. */
final class FrozenVersionTest {
  enum FirstMode {
    FAST
  }

  sealed interface FirstShape {}

  @StoredName("Box")
  record FirstBox(int width, FirstMode mode) implements FirstShape {}

  enum SecondMode {
    FAST,
    @Since(2)
    SAFE
  }

  sealed interface SecondShape {}

  @StoredName("Box")
  record SecondBox(int length, SecondMode mode, @Added @Since(2) int depth)
      implements SecondShape {}

  @Since(2)
  @StoredName("Circle")
  record Circle() implements SecondShape {}

  record InsertedComponent(int width, @Added @Since(2) int depth, FirstMode mode) {}

  @Test
  void frozenVersionsAreUnchanged() throws Exception {
    for (int version = FeatureVersion.getOldest();
        version <= FeatureVersion.getLatest();
        version++) {
      Path file = FrozenVersion.getFile(version);
      if (Files.exists(file)) {
        assertEquals(
            List.of(),
            FrozenVersion.findChanges(version, Files.readAllLines(file)),
            "feature version " + version + " is frozen; see docs/internals/disk-formats.md");
      } else {
        assertEquals(
            FeatureVersion.getLatest(), version, "only the latest feature version may be open");
      }
    }
  }

  @Test
  void latestVersionActivatesEverything() throws Exception {
    assertEquals(
        List.of(),
        FrozenVersion.findChanges(
            Integer.MAX_VALUE, FrozenVersion.describeVersion(FeatureVersion.getLatest())),
        "a change names a feature version after FeatureVersion.LATEST");
  }

  /**
   * Each case edits the description of the real messages, as if it were that of an earlier build.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '  Ping \\S+ -\\n'                  | ''                  | Message.Ping is new, so it needs @Since
          '  Window \\S+ -\\n'                | ''                  | PlanNode.Window is new, so it needs @Since
          '  QUARANTINED - -\\n'              | ''                  | NodeState.QUARANTINED is new, so it needs @Since
          '(RECORD \\S+Message.Ping\\n)'      | '$1  count int -~'  | Ping.count was moved or removed
          '(Heartbeat\\n  nodeId) String'     | '$1 long'           | Heartbeat.nodeId has type String instead of long
          '  supportedVersions \\S+ default.*\\n' | ''              | NodeInfo.supportedVersions is new, so it needs @Since
          'FORMAT LOG \\d+'                   | 'FORMAT LOG 0'      | FORMAT LOG 0 is no longer written
          """)
  void changesOfTheRealSchemaAreReported(String pattern, String replacement, String expected)
      throws Exception {
    int version = FeatureVersion.getLatest();
    String frozen =
        String.join("\n", FrozenVersion.describeVersion(version))
            .replaceAll(pattern, replacement.replace("~", "\n"));
    String changes = FrozenVersion.findChanges(version, frozen.lines().toList()).toString();
    assertTrue(changes.contains(expected), changes);
  }

  @Test
  void additionsOfALaterVersionAndRenamesAreAccepted() {
    assertEquals(List.of(), findDifferences(FirstShape.class, SecondShape.class, 1));
    assertEquals(3, findDifferences(FirstShape.class, SecondShape.class, 2).size());
  }

  @Test
  void componentOfALaterVersionMustBeAppended() {
    String errors = findDifferences(FirstBox.class, InsertedComponent.class, 1).toString();
    assertTrue(errors.contains("mode was moved or removed"), errors);
  }

  private static List<String> findDifferences(Class<?> frozen, Class<?> current, int version) {
    return StoredSchema.describeTypes(Map.of("root", current), version)
        .findDifferences(StoredSchema.describeTypes(Map.of("root", frozen)));
  }
}
