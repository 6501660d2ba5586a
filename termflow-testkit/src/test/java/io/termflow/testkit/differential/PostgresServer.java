package io.termflow.testkit.differential;

import io.termflow.cli.cluster.Directories;
import io.termflow.cli.cluster.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A private PostgreSQL server on loopback, whose data is in a temporary directory. */
final class PostgresServer implements AutoCloseable {
  static final String MISSING_MESSAGE =
      "PostgreSQL 15 was not found; install Debian's package postgresql-15, or set TERMFLOW_POSTGRES_BIN to the directory of initdb";

  private static final Path BINARY_DIRECTORY =
      Path.of(System.getenv().getOrDefault("TERMFLOW_POSTGRES_BIN", "/usr/lib/postgresql/15/bin"));

  private final Path directory = Files.createTempDirectory("termflow-postgres");
  private final int port = Ports.findFreeRange(1);
  private final String password = UUID.randomUUID().toString();
  private final Thread shutdownHook = new Thread(this::stopServer);

  PostgresServer() throws IOException {
    Files.writeString(directory.resolve("password"), password);
    Files.setPosixFilePermissions(
        directory.resolve("password"), PosixFilePermissions.fromString("rw-r--r--"));
    if (isRoot()) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    runProgram(
        "initdb",
        "-D",
        "data",
        "-U",
        "postgres",
        "-A",
        "password",
        "--pwfile=password",
        "--locale=C.UTF-8",
        "--no-sync");
    runProgram(
        "pg_ctl",
        "start",
        "-w",
        "-t",
        "300",
        "-D",
        "data",
        "-l",
        "server.log",
        "-o",
        "-p "
            + port
            + " -h "
            + Ports.LOOPBACK
            + " -c unix_socket_directories= -c fsync=off -c jit=off -c max_connections=500 -c autovacuum=off -c log_min_messages=fatal -c max_parallel_workers_per_gather=0");
  }

  static boolean isInstalled() {
    return Files.isExecutable(BINARY_DIRECTORY.resolve("initdb"));
  }

  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + Ports.LOOPBACK
            + ":"
            + port
            + "/postgres?preferQueryMode=simple&sslmode=disable",
        "postgres",
        password);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    stopServer();
  }

  private void stopServer() {
    try {
      if (Files.exists(directory.resolve("data/postmaster.pid"))) {
        runProgram("pg_ctl", "stop", "-w", "-m", "immediate", "-D", "data");
      }
      Directories.deleteTree(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** PostgreSQL does not run as root, so root starts it as the user nobody. */
  private void runProgram(String name, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(BINARY_DIRECTORY.resolve(name).toString());
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed: " + output);
    }
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
