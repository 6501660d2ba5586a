<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.termflow</groupId>
    <artifactId>termflow</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>termflow-kafka-tests</artifactId>
  <description>Tests against a real broker, whose libraries stay off the other tests' class paths</description>

  <properties>
    <test.jvm.options>
      -Dtermflow.short.run=true --enable-native-access=ALL-UNNAMED
      -Dorg.slf4j.simpleLogger.log.org.apache.kafka=error
    </test.jvm.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.termflow</groupId>
      <artifactId>termflow-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>${kafka.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
