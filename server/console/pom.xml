<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>quillstone</groupId>
    <artifactId>quillstone</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>quillstone-console</artifactId>
  <description>The web console that every coordinator serves.</description>

  <dependencies>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-http</artifactId>
    </dependency>
  </dependencies>
</project>
