<?xml version="1.0" encoding="UTF-8"?>
<!-- Declares the public Java API, which check-compatibility compares with the previous release. Everything else may change. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.varve</groupId>
  <artifactId>varve-api-check</artifactId>
  <version>1</version>
  <packaging>pom</packaging>

  <build>
    <directory>../target/api-check</directory>
    <plugins>
      <plugin>
        <groupId>com.github.siom79.japicmp</groupId>
        <artifactId>japicmp-maven-plugin</artifactId>
        <version>0.27.0</version>
        <configuration>
          <oldVersions>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-client-${previousVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-table-${previousVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-sql-${previousVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-storage-${previousVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-protocol-${previousVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-rpc-${previousVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-runtime-${previousVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${previous}/lib/varve-server-${previousVersion}.jar</path></file>
          </oldVersions>
          <newVersions>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-client-${releaseVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-table-${releaseVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-sql-${releaseVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-storage-${releaseVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-protocol-${releaseVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-rpc-${releaseVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-runtime-${releaseVersion}.jar</path></file>
            <file implementation="japicmp.maven.ConfigurationFile"><path>${release}/lib/varve-server-${releaseVersion}.jar</path></file>
          </newVersions>
          <!-- japicmp unloads the classes that are not included, and finds such a supertype only on the class path. -->
          <oldClassPathDependencies>
            <dependency><systemPath>${previous}/lib/varve-client-${previousVersion}.jar</systemPath></dependency>
            <dependency><systemPath>${previous}/lib/varve-table-${previousVersion}.jar</systemPath></dependency>
            <dependency><systemPath>${previous}/lib/varve-sql-${previousVersion}.jar</systemPath></dependency>
            <dependency><systemPath>${previous}/lib/varve-storage-${previousVersion}.jar</systemPath></dependency>
          </oldClassPathDependencies>
          <newClassPathDependencies>
            <dependency><systemPath>${release}/lib/varve-client-${releaseVersion}.jar</systemPath></dependency>
            <dependency><systemPath>${release}/lib/varve-table-${releaseVersion}.jar</systemPath></dependency>
            <dependency><systemPath>${release}/lib/varve-sql-${releaseVersion}.jar</systemPath></dependency>
            <dependency><systemPath>${release}/lib/varve-storage-${releaseVersion}.jar</systemPath></dependency>
          </newClassPathDependencies>
          <parameter>
            <skipPomModules>false</skipPomModules>
            <breakBuildOnBinaryIncompatibleModifications>true</breakBuildOnBinaryIncompatibleModifications>
            <breakBuildOnSourceIncompatibleModifications>true</breakBuildOnSourceIncompatibleModifications>
            <ignoreMissingClassesByRegularExpressions>
              <expression>(?!io\.varve\.(client|table|sql|storage|protocol|server)\.).*</expression>
            </ignoreMissingClassesByRegularExpressions>
            <!-- A package does not include its subpackages. -->
            <includeExclusively>true</includeExclusively>
            <includes>
              <include>io.varve.client</include>
              <include>io.varve.table</include>
              <include>io.varve.sql</include>
              <include>io.varve.sql.file</include>
              <include>io.varve.storage</include>
              <include>io.varve.storage.conformance</include>
              <include>io.varve.storage.filesystem</include>
              <include>io.varve.storage.memory</include>
              <include>io.varve.protocol.RequestHandler</include>
              <include>io.varve.protocol.RequestId</include>
              <include>io.varve.protocol.Transport</include>
              <include>io.varve.protocol.security.Credentials</include>
              <include>io.varve.protocol.security.Token</include>
              <include>io.varve.protocol.v1.FailureCode</include>
              <include>io.varve.server.EmbeddedVarve</include>
              <include>io.varve.server.NodeServer</include>
              <include>io.varve.server.StoreReader</include>
            </includes>
            <!-- Intended changes. The changelog gives the upgrade step of each. -->
            <excludes>
            </excludes>
          </parameter>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
