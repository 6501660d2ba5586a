package io.termflow.cli.node;

import io.termflow.protocol.runtime.Address;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeConfig.Role;
import io.termflow.protocol.system.SystemEnvironment;
import io.termflow.worker.WorkerNode;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The training run for the workers' ahead-of-time cache, which all workers of a machine map instead
 * of each loading and verifying the same classes. It starts a worker whose coordinator never
 * answers, and loads every class that a task may need later.
 */
public final class WorkerTraining {
  private WorkerTraining() {}

  /** Takes the arguments of {@link NodeMain}, of which it uses only the data directory. */
  public static void main(String[] arguments)
      throws IOException, ClassNotFoundException, InterruptedException {
    Path directory = NodeArguments.parse(List.of(arguments)).dataDirectory();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    String host = loopback.getHostAddress();
    try (var coordinator = new ServerSocket(0, 8, loopback)) {
      WorkerNode.start(
          SystemEnvironment.open(
              new NodeConfig(
                  "training",
                  "training",
                  Role.WORKER,
                  "training",
                  directory,
                  new Address(host, 0),
                  host,
                  null,
                  List.of(new Address(host, coordinator.getLocalPort())),
                  List.of(),
                  false)));
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        loadClasses(entry);
      }
      Thread.sleep(300);
      System.exit(0);
    }
  }

  private static void loadClasses(String jarFile) throws IOException, ClassNotFoundException {
    try (var jar = new ZipFile(jarFile)) {
      for (String name :
          jar.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.matches("io/termflow/(?!cli/).*\\.class"))
              .toList()) {
        Class.forName(
            name.substring(0, name.lastIndexOf('.')).replace('/', '.'),
            false,
            WorkerTraining.class.getClassLoader());
      }
    }
  }
}
