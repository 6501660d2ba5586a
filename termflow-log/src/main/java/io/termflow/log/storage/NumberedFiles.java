package io.termflow.log.storage;

import io.termflow.protocol.runtime.Disk;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The files of one directory that are named by their first offset or entry index. */
record NumberedFiles(Disk disk, String directory, String suffix) {
  String getPath(long number) {
    String digits = Long.toString(number);
    return directory + "/" + "0".repeat(19 - digits.length()) + digits + suffix;
  }

  NavigableSet<Long> listNumbers() {
    NavigableSet<Long> numbers = new TreeSet<>();
    for (String name : disk.listFiles(directory)) {
      if (name.endsWith(suffix)) {
        numbers.add(Long.parseLong(name.substring(0, name.length() - suffix.length())));
      }
    }
    return numbers;
  }
}
