<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hollowmere</groupId>
    <artifactId>hollowmere</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hollowmere-embed</artifactId>
  <description>A router inside a Java application.</description>

  <properties>
    <borrowed.fixtures>../daemon/src/testFixtures/java</borrowed.fixtures>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.hollowmere</groupId>
      <artifactId>hollowmere-daemon</artifactId>
      <version>${project.version}</version>
      <!-- The application chooses its logger. The rest serves only the command line and the pages. -->
      <exclusions>
        <exclusion>
          <groupId>org.slf4j</groupId>
          <artifactId>slf4j-simple</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.hollowmere</groupId>
          <artifactId>hollowmere-cleaner</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.hollowmere</groupId>
          <artifactId>hollowmere-chat</artifactId>
        </exclusion>
        <exclusion>
          <groupId>info.picocli</groupId>
          <artifactId>picocli</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.jline</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>com.fasterxml.jackson.dataformat</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.prometheus</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
      <version>${slf4j.version}</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>${native}</directory>
        <targetPath>org/hollowmere/embed</targetPath>
        <includes>
          <include>linux64/libsodium.so</include>
          <include>arm64/libsodium.so</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
