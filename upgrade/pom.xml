<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hollowmere</groupId>
    <artifactId>hollowmere</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hollowmere-upgrade</artifactId>
  <description>Converts the mail and the newsrooms that earlier releases stored.</description>

  <properties>
    <borrowed.fixtures>../store/src/testFixtures/java</borrowed.fixtures>
    <borrowed.fixtures.2>../mail/src/testFixtures/java</borrowed.fixtures.2>
    <borrowed.fixtures.3>../newsroom/src/testFixtures/java</borrowed.fixtures.3>
    <unit.forks>0.125C</unit.forks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.hollowmere</groupId>
      <artifactId>hollowmere-mail</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hollowmere</groupId>
      <artifactId>hollowmere-newsroom</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
