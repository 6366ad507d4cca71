<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hollowmere</groupId>
    <artifactId>hollowmere</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hollowmere-client</artifactId>
  <description>The small library for applications.</description>

  <properties>
    <!-- For applications that are on an older Java than the router. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
      <version>${jackson.version}</version>
    </dependency>
  </dependencies>
</project>
