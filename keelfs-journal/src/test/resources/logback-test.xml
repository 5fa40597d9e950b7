<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%level %X %logger{0}: %message%n</pattern>
    </encoder>
  </appender>
  <root level="${keelfs.log.level:-OFF}">
    <appender-ref ref="console"/>
  </root>
</configuration>
