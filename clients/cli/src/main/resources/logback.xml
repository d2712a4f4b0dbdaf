<configuration>
  <conversionRule conversionWord="redactedFailure" class="quillstone.cli.text.RedactingConverter"/>

  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level %logger{0} %msg%n%redactedFailure</pattern>
    </encoder>
  </appender>

  <!-- The owner of a deadline never waits on a disk: when the queue is full, lines are dropped. -->
  <appender name="queue" class="ch.qos.logback.classic.AsyncAppender">
    <neverBlock>true</neverBlock>
    <queueSize>4096</queueSize>
    <appender-ref ref="stderr"/>
  </appender>
  <shutdownHook/>

  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>warm-up</MDCKey>
    <Value>true</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>

  <turboFilter class="quillstone.cli.text.BackstageFilter"/>

  <logger name="org.apache.ratis" level="error"/>
  <logger name="software.amazon.awssdk" level="error"/>
  <root level="info">
    <appender-ref ref="queue"/>
  </root>
</configuration>
