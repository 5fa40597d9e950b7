package org.keelfs.cli.support;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.Logger;

/**
 * Logs to standard error, at the level in the system property {@code keelfs.log.level}. It replaces an XML file, whose
 * parser would add to every process's start time and memory. A file that Logback is given takes precedence.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
    /** The thread of a metadata server's scratch state. Its messages, such as "Safe mode is off", would mislead. */
    public static final String WARM_UP_THREAD_NAME = "scratch";

    /** Control characters are replaced, so that a path or a user name cannot forge a log line. */
    private static final String PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX, UTC} %-5level [%thread] %logger{0}: %replace(%msg){'"
                    + Text.UNSAFE_CHARACTER.pattern() + "', '?'}%n";

    @Override
    public ExecutionStatus configure(LoggerContext loggerContext) {
        if (System.getProperty("logback.configurationFile") != null
                || getClass().getResource("/logback-test.xml") != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(loggerContext);
        encoder.setPattern(PATTERN);
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggerContext);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.addFilter(new Filter<>() {
            @Override
            public FilterReply decide(ILoggingEvent event) {
                boolean dropped = event.getThreadName().startsWith(WARM_UP_THREAD_NAME)
                        && !event.getLevel().isGreaterOrEqual(Level.ERROR);
                return dropped ? FilterReply.DENY : FilterReply.NEUTRAL;
            }
        });
        appender.start();
        ch.qos.logback.classic.Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        root.setLevel(Level.toLevel(System.getProperty("keelfs.log.level"), Level.INFO));
        loggerContext.getLogger("org.eclipse.jetty").setLevel(Level.WARN);
        // Hadoop's client logs every retry that a failover causes with a stack trace, and throws if the last one fails.
        loggerContext
                .getLogger("org.apache.hadoop")
                .setLevel(Level.toLevel(System.getProperty("keelfs.log.hadoop-level"), Level.ERROR));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }
}
