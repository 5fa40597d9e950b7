package org.keelfs.core.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelfs.core.config.Configuration;
import org.keelfs.core.member.proto.Membership;

/** How a configuration file's lists combine with a membership that differs from them. */
class ConfiguredMembersTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    a:1, b:1, c:1 | a:1, c:1, d:1      | a:1, c:1, d:1
                    a:1, b:1, c:1 | a:1, c:1, b:1      | a:1, c:1, b:1
                    a:1, b:1, c:1 | d:1, b:1           | d:1, b:1, c:1
                    a:1, b:1, c:1 | b:1, c:1           | a:1, b:1, c:1
                    a:1, b:1, c:1 | removed, b:1, a:1  | a:1, b:1, c:1
                    """)
    void usesTheConfiguredAddressesUnlessTheListHasLostAnEntry(String committed, String configured, String expected) {
        MemberRegistry registry = new MemberRegistry(createConfiguration(configured));

        registry.offerMembership(createMembership(committed));

        assertThat(registry.getMembers().servers().formatSetting()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    a:1, b:1          | removed, b:1, c:1 | {0=a:1, 1=b:1, 2=c:1}
                    a:1, b:1          | removed, b:1, a:1 | {1=b:1, 2=a:1}
                    removed, b:1, c:1 | a:1, b:1          | {1=b:1, 2=c:1}
                    """)
    void dropsAConfiguredServerOnlyIfAMembershipHasRemovedIt(String announced, String configured, String expected) {
        ServerDirectory directory =
                new ServerDirectory(createConfiguration(configured), Membership.getDefaultInstance());

        directory.recordAnnouncement(createMembership(announced), false);

        assertThat(directory.getServers()).hasToString(expected);
    }

    private static Membership createMembership(String servers) {
        return Members.ofConfiguration(createConfiguration(servers)).createFirstMembership(1, 0);
    }

    private static Configuration createConfiguration(String servers) {
        return Configuration.of(Map.of(MemberKind.SERVER.getKey().name(), servers));
    }
}
