<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hollowmere</groupId>
    <artifactId>hollowmere</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hollowmere-newsroom</artifactId>
  <description>What sources, journalists and hosts exchange: no sockets, threads, clocks or files.</description>

  <dependencies>
    <dependency>
      <groupId>org.hollowmere</groupId>
      <artifactId>hollowmere-core</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
