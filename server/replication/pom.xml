<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>quillstone</groupId>
    <artifactId>quillstone</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>quillstone-replication</artifactId>
  <description>Quorum writes, the log, catch-up, recovery and freshness proofs.</description>

  <dependencies>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-control</artifactId>
    </dependency>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
