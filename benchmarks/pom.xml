<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.tenure</groupId>
    <artifactId>tenure-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>benchmarks</artifactId>
  <description>Benchmarks of Tenure and of its PostgreSQL and Tarantool peers. The jar is also the application of the scenarios.</description>

  <properties>
    <!-- The tests check no latency, and their JVMs end before the optimizing compiler pays off. -->
    <test.node.options>-Dtenure.warmUpEvents=0 -XX:TieredStopAtLevel=1</test.node.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tenure</groupId>
      <artifactId>registration-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tenure</groupId>
      <artifactId>tenure-load</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>42.7.15</version>
    </dependency>
    <dependency>
      <groupId>org.msgpack</groupId>
      <artifactId>msgpack-core</artifactId>
      <version>0.9.10</version>
    </dependency>
    <!-- The compiler warns unless it can resolve the JDBC driver's annotations. -->
    <dependency>
      <groupId>org.checkerframework</groupId>
      <artifactId>checker-qual</artifactId>
      <version>4.3.1</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>dev.tenure</groupId>
      <artifactId>tenure-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- The smoke tests run bin/tenure, so the server must be built first. -->
    <dependency>
      <groupId>dev.tenure</groupId>
      <artifactId>tenure-server</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>benchmarks</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <includes>
                <include>dev.tenure:tenure-api</include>
                <include>dev.tenure:tenure-value</include>
                <include>dev.tenure:tenure-wire</include>
                <include>dev.tenure:tenure-raft</include>
                <include>dev.tenure:tenure-storage</include>
                <include>dev.tenure:tenure-runtime</include>
                <include>dev.tenure:tenure-shard</include>
                <include>dev.tenure:tenure-cluster</include>
                <include>io.netty</include>
                <include>dev.tenure:tenure-transport</include>
                <include>dev.tenure:tenure-client</include>
                <include>dev.tenure:tenure-load</include>
                <include>dev.tenure:registration</include>
                <include>dev.tenure:registration-cli</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
