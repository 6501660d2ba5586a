package io.termflow.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.model.ProcessState;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ProcessInspectorTest {
  private static Process startShell(String script) throws IOException {
    return new ProcessBuilder("sh", "-c", script, ProcessInspector.NODE_OPTION + "worker-1")
        .start();
  }

  private static void waitForState(Process process, ProcessState expected)
      throws InterruptedException {
    while (ProcessInspector.inspectProcess("worker-1", process.pid()) != expected) {
      Thread.sleep(10);
    }
  }

  @Test
  void distinguishesIdleBusyAndStoppedProcesses() throws Exception {
    Map<String, ProcessState> states =
        Map.of(
            "read line",
            ProcessState.IDLE,
            "while :; do :; done",
            ProcessState.BUSY,
            "kill -STOP $$; :",
            ProcessState.STOPPED);
    for (Map.Entry<String, ProcessState> entry : states.entrySet()) {
      Process process = startShell(entry.getKey());
      try {
        waitForState(process, entry.getValue());
        assertEquals(
            ProcessState.UNKNOWN, ProcessInspector.inspectProcess("worker-10", process.pid()));
      } finally {
        process.destroyForcibly().waitFor();
      }
      assertEquals(
          ProcessState.UNKNOWN, ProcessInspector.inspectProcess("worker-1", process.pid()));
    }
  }
}
