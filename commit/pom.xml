<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.reckon</groupId>
    <artifactId>reckon</artifactId>
    <version>0.20.0</version>
  </parent>
  <artifactId>reckon-commit</artifactId>
  <description>The state machine that commits runs and makes them visible</description>
  <dependencies>
    <dependency>
      <groupId>dev.reckon</groupId>
      <artifactId>reckon-ledger</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- For the records that a warehouse stores. -->
      <groupId>dev.reckon</groupId>
      <artifactId>reckon-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
