<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Messages can contain users' names, whose control characters must not reach a terminal. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%replace(%msg %kvp{NONE}){' \z', ''}){'\p{Cc}', '?'}%n</pattern>
      <charset>UTF-8</charset>
    </encoder>
  </appender>
  <logger name="io.varve" level="${VARVE_LOG_LEVEL:-${varve.log.level:-WARN}}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
