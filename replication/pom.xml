<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.mover</groupId>
    <artifactId>mover</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>mover-replication</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.mover</groupId>
      <artifactId>mover-rpc</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
    </dependency>
  </dependencies>
</project>
