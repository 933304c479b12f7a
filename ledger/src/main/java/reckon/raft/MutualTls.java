package reckon.raft;

import java.io.IOException;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.security.TlsConf;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import reckon.peers.Identity;
import reckon.peers.Role;
import reckon.peers.RoleTrust;

/** Both ends of a link show a coordinator's certificate. That guards every service of the port, the library's own too. */
final class MutualTls {
    private final Identity files;
    private final RoleTrust trust;

    MutualTls(Identity files) throws IOException {
        this.files = files;
        trust = new RoleTrust(files.authorities(), Role.COORDINATOR);
    }

    GrpcTlsConfig forLibrary() {
        return GrpcTlsConfig.newBuilder()
                .setPrivateKey(new TlsConf.PrivateKeyConf(files.key().toFile()))
                .setKeyCertificates(
                        new TlsConf.CertificatesConf(files.certificate().toFile()))
                .setTrustManager(trust)
                .setMutualTls(true)
                .setSslProvider(SslProvider.JDK)
                .build();
    }

    SslContext forClient() throws IOException {
        return GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.JDK)
                .keyManager(files.certificate().toFile(), files.key().toFile())
                .trustManager(trust)
                .build();
    }
}
