package io.termflow.cli.cluster;

import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects and checks TCP ports by binding them. */
public final class Ports {
  public static final String LOOPBACK = "127.0.0.1";

  /** Below common ephemeral ranges, so an outgoing connection cannot take a stopped node's port. */
  private static final int FIRST_PORT = 10_000;

  private static final int END_PORT = 16_000;
  private static final int MAX_ATTEMPT_COUNT = 200;

  /** Starts at a random position, so that concurrent processes rarely select the same ports. */
  private static int nextPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);

  private Ports() {}

  /**
   * Returns the first of {@code portCount} consecutive free loopback ports. Successive calls return
   * disjoint ranges until all ports were used, because a starting process has not bound its own
   * yet.
   */
  public static synchronized int findFreeRange(int portCount) {
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && portCount < END_PORT - FIRST_PORT;
        attempt++) {
      int first = nextPort + portCount <= END_PORT ? nextPort : FIRST_PORT;
      nextPort = first + portCount;
      if (IntStream.range(first, first + portCount)
          .allMatch(port -> findBindFailure(new Address(LOOPBACK, port)) == null)) {
        return first;
      }
    }
    throw new CommandException(
        "no "
            + portCount
            + " consecutive ports between "
            + FIRST_PORT
            + " and "
            + END_PORT
            + " are free; stop another cluster");
  }

  /** Fails unless every fixed port of the node can be bound. */
  public static void checkAvailable(NodeConfig config) {
    Address listen = config.listenAddress();
    if (config.sqlAddress() != null) {
      checkAvailable(config, config.sqlAddress(), ", or select another SQL port");
    }
    if (config.httpAddress() != null) {
      checkAvailable(config, config.httpAddress(), ", or select another HTTP port");
    }
    if (listen.port() != 0) {
      checkAvailable(config, listen, "");
      if (config.role() == Role.COORDINATOR || config.role() == Role.LOG) {
        checkAvailable(config, new Address(listen.host(), listen.port() + 1), "");
      }
    }
  }

  private static void checkAvailable(NodeConfig config, Address address, String alternative) {
    String failure = findBindFailure(address);
    CommandException.check(
        failure == null,
        config.nodeId()
            + " cannot listen on "
            + address
            + " ("
            + failure
            + "); stop the program that uses port "
            + address.port()
            + alternative);
  }

  private static @Nullable String findBindFailure(Address address) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.host(), address.port()));
      return null;
    } catch (IOException | IllegalArgumentException failure) {
      return String.valueOf(failure.getMessage());
    }
  }
}
