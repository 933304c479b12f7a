<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.reckon</groupId>
    <artifactId>reckon</artifactId>
    <version>0.20.0</version>
  </parent>
  <artifactId>reckon-csv</artifactId>
  <description>The CSV format</description>
  <dependencies>
    <dependency>
      <groupId>dev.reckon</groupId>
      <artifactId>reckon-formats</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
