<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.termflow</groupId>
    <artifactId>termflow</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>termflow-formats</artifactId>
  <description>Decoders and encoders of COPY data and of messages</description>

  <dependencies>
    <dependency>
      <groupId>io.termflow</groupId>
      <artifactId>termflow-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.termflow</groupId>
      <artifactId>termflow-log-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <version>2.22.3</version>
    </dependency>
  </dependencies>
</project>
