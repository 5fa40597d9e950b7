package org.keelfs.sim.junit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureInterceptorTest {
    @Test
    void skipsOnlyTheNamedFailure() {
        assertThatThrownBy(() -> runTest(() -> {
                    throw new AssertionError("expected: 1\n but was: 2");
                }))
                .isInstanceOf(TestAbortedException.class);
        assertThatThrownBy(() -> runTest(() -> {
                    throw new AssertionError("the cluster did not start");
                }))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the cluster did not start");
        assertThatThrownBy(() -> runTest(() -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the test passes");
    }

    @ExpectedToFail(value = "An example", failure = "expected: 1 but was: \\d")
    private static void runTest(Invocation<Void> invocation) throws Throwable {
        ExpectedFailureInterceptor.runTest(
                invocation,
                ExpectedFailureInterceptorTest.class
                        .getDeclaredMethod("runTest", Invocation.class)
                        .getAnnotation(ExpectedToFail.class));
    }
}
