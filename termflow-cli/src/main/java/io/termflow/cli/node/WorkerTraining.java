package io.termflow.cli.node;

import io.termflow.transport.SystemEnvironment;
import io.termflow.worker.WorkerNode;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The worker whose run is recorded for the ahead-of-time cache. It also loads every class that a
 * task may need, and exits when its standard input ends.
 */
public final class WorkerTraining {
  private WorkerTraining() {}

  /** Takes the arguments of {@link NodeMain}. */
  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    WorkerNode.start(SystemEnvironment.open(NodeArguments.parse(List.of(arguments))));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      loadClasses(entry);
    }
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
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
