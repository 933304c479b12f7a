package reckon.s3;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileLocation;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.utils.UserHomeDirectoryUtils;

/** Where the providers of {@link S3Credentials} look for secrets, by the SDK's own account. */
public final class CredentialFiles {
    private CredentialFiles() {}

    /** Files and folders, which need not exist. */
    public static List<Path> all() {
        Stream<Path> profiles = Stream.of(
                Path.of(UserHomeDirectoryUtils.userHomeDirectory(), ".aws"),
                Path.of(System.getProperty("user.home"), ".aws"),
                ProfileFileLocation.credentialsFilePath(),
                ProfileFileLocation.configurationFilePath());
        Stream<String> tokens = Stream.of(
                        SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE,
                        SdkSystemSetting.AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE)
                .flatMap(setting -> setting.getStringValue().stream());
        return Stream.concat(profiles, Stream.concat(tokens, tokensOfProfiles()).map(Path::of))
                .filter(path -> !path.toString().isBlank())
                .toList();
    }

    private static Stream<String> tokensOfProfiles() {
        try {
            return ProfileFile.defaultProfileFile().profiles().values().stream()
                    .flatMap(profile -> profile.property(ProfileProperty.WEB_IDENTITY_TOKEN_FILE).stream());
        } catch (IllegalArgumentException | IllegalStateException malformed) {
            // The SDK then takes nothing from it either, and a node that uses no store must still start.
            return Stream.empty();
        }
    }
}
