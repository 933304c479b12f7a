<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.reckon</groupId>
    <artifactId>reckon</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>reckon-storage</artifactId>
  <description>Pinned input files and the warehouse</description>
  <dependencies>
    <dependency>
      <groupId>dev.reckon</groupId>
      <artifactId>reckon-columns</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.reckon</groupId>
      <artifactId>reckon-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.airlift</groupId>
      <artifactId>aircompressor-v3</artifactId>
      <version>3.6</version>
    </dependency>
  </dependencies>
</project>
