<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.termflow</groupId>
    <artifactId>termflow</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>termflow-worker</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.termflow</groupId>
      <artifactId>termflow-log-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.7-17</version>
    </dependency>
    <dependency>
      <groupId>io.termflow</groupId>
      <artifactId>termflow-simulation</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.termflow</groupId>
      <artifactId>termflow-transport</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
