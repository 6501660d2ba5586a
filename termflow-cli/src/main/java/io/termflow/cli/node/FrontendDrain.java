package io.termflow.cli.node;

import io.termflow.frontend.FrontendNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Waits for a frontend's running statements and open transactions. */
record FrontendDrain(FrontendNode frontend) implements ShutdownDrain.Step {
  @Override
  public @Nullable String advanceDrain() throws IOException {
    int clientCount = frontend.drainClients();
    return clientCount == 0 ? null : clientCount + " clients remain";
  }
}
