package io.varve.engine.reclaim;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.ListPage;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DuplicateFinderTest {
    private static final String NAME = "log/1-0000000000000001/0/7";

    private final DuplicateFinder finder = new DuplicateFinder("shards/0/");

    @Test
    void keepsLowestKeyWhenPagesAreUnorderedOrRepeated() {
        assertThat(listObject(NAME + "-2")).isEmpty();
        assertThat(listObject(NAME + "-2")).isEmpty();
        assertThat(listObject(NAME)).containsExactly(NAME + "-2");
        assertThat(listObject(NAME + "-1")).containsExactly(NAME + "-1");
        assertThat(listObject(NAME)).isEmpty();
    }

    private Set<String> listObject(String name) {
        return finder.findDuplicates(new ListPage(List.of(new ListPage.Entry("shards/0/" + name, 1000)), null));
    }
}
