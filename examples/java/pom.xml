<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.varve</groupId>
    <artifactId>varve-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>varve-examples</artifactId>
  <description>Tested example programs</description>

  <dependencies>
    <!-- A worker needs only this. -->
    <dependency>
      <groupId>io.varve</groupId>
      <artifactId>varve-client</artifactId>
    </dependency>
    <!-- For embedded mode. -->
    <dependency>
      <groupId>io.varve</groupId>
      <artifactId>varve-server</artifactId>
    </dependency>
    <!-- For import, export and SQL. The second artifact has DuckDB's native libraries. -->
    <dependency>
      <groupId>io.varve</groupId>
      <artifactId>varve-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <version>${duckdb.version}</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
