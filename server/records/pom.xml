<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>quillstone</groupId>
    <artifactId>quillstone</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>quillstone-records</artifactId>
  <description>Receipts of takedowns, erasure, and backups.</description>

  <dependencies>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-control</artifactId>
    </dependency>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
      <version>${bouncycastle.version}</version>
    </dependency>
  </dependencies>
</project>
