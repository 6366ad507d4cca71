<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.hollowmere</groupId>
    <artifactId>hollowmere</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hollowmere-lab</artifactId>
  <description>Scenarios, the simulator, the benchmark and the promise checker.</description>

  <properties>
    <argLine>--enable-native-access=ALL-UNNAMED --add-opens java.base/java.util=ALL-UNNAMED</argLine>
    <borrowed.fixtures>../store/src/testFixtures/java</borrowed.fixtures>
    <borrowed.fixtures.2>../mail/src/testFixtures/java</borrowed.fixtures.2>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.hollowmere</groupId>
      <artifactId>hollowmere-daemon</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <version>${jackson.version}</version>
    </dependency>
  </dependencies>
</project>
