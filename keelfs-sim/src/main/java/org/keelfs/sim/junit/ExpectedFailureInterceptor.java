package org.keelfs.sim.junit;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedToFail}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        runTest(invocation, method.getExecutable().getAnnotation(ExpectedToFail.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void runTest(Invocation<Void> invocation, ExpectedToFail expected) throws Throwable {
        try {
            invocation.proceed();
        } catch (AssertionError error) {
            String message = String.valueOf(error.getMessage()).replaceAll("\\s+", " ");
            if (Pattern.compile(expected.failure()).matcher(message).find()) {
                throw new TestAbortedException("Open bug: " + expected.value(), error);
            }
            throw new AssertionError("expected the failure /" + expected.failure() + "/, got: " + message, error);
        }
        throw new AssertionError("the test passes; remove @ExpectedToFail and the known issue: " + expected.value());
    }
}
