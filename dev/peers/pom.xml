<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.varve</groupId>
    <artifactId>varve-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>varve-peers</artifactId>
  <packaging>pom</packaging>
  <description>Drivers for varve bench --peer. Only the profile "peers" builds them.</description>

  <modules>
    <module>iceberg</module>
    <module>slatedb</module>
  </modules>

  <dependencies>
    <dependency>
      <groupId>io.varve</groupId>
      <artifactId>varve-bench</artifactId>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
