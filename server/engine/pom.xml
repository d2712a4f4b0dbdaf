<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>quillstone</groupId>
    <artifactId>quillstone</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>quillstone-engine</artifactId>
  <description>A node's stores and their searcher, put together.</description>

  <dependencies>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-search</artifactId>
    </dependency>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-bench</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>quillstone</groupId>
      <artifactId>quillstone-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <!-- The system tests read a node's files too. -->
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <includes>
                <include>**/DecodedFiles*</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
