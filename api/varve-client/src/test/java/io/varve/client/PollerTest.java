package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class PollerTest {
    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final Poller poller = new Poller(environment);
    private int pollCount;

    @Test
    void fewTasksArePolledAtEveryInterval() {
        addTasks(10);

        assertThat(countPollsInOneSecond() / 10).isBetween(99, 100);
    }

    @Test
    void manyTasksArePolledAtEveryIntervalOnlyOnRequest() {
        addTasks(2000);

        assertThat(countPollsInOneSecond() / 2000).isBetween(19, 21);
        poller.requestFrequentScans();
        assertThat(countPollsInOneSecond() / 2000).isBetween(98, 100);
        assertThat(countPollsInOneSecond() / 2000).isBetween(19, 21);
    }

    @Test
    void backlogDoesNotRaiseThePollRate() {
        addTasks(50_000);
        poller.requestFrequentScans();

        assertThat(countPollsInOneSecond()).isBetween(450_000, 550_000);
    }

    private int countPollsInOneSecond() {
        pollCount = 0;
        environment.runFor(Duration.ofSeconds(1));
        return pollCount;
    }

    private void addTasks(int taskCount) {
        Poller.Task task = new Poller.Task() {
            @Override
            public boolean poll(long nowNanos) {
                pollCount++;
                return true;
            }

            @Override
            public void abort(String reason) {}
        };
        Collections.nCopies(taskCount, task).forEach(poller::addTask);
    }
}
