<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hollowmere</groupId>
    <artifactId>hollowmere</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hollowmere-core</artifactId>
  <description>The protocol: no sockets, threads, clocks or files.</description>

  <dependencies>
    <dependency>
      <groupId>com.carrotsearch</groupId>
      <artifactId>hppc</artifactId>
      <version>0.10.0</version>
    </dependency>
  </dependencies>
</project>
