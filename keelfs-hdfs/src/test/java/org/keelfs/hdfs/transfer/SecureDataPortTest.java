package org.keelfs.hdfs.transfer;

import static org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto.BlockConstructionStage.PIPELINE_SETUP_CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.RealmCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.DataTransferEncryptorMessageProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.DataTransferEncryptorMessageProto.DataTransferEncryptorStatus;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpBlockChecksumProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpReadBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.OpWriteBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.PipelineAckProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.CipherSuiteProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DataEncryptionKeyProto;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelfs.core.config.ClusterSecret;
import org.keelfs.hdfs.token.DataEncryptionKeys;
import org.keelfs.hdfs.token.TokenEnvelopes;

class SecureDataPortTest extends DataTransferTestBase {
    private final DataEncryptionKeys keys = new DataEncryptionKeys("test", SECRET);
    private final TokenEnvelopes envelopes = new TokenEnvelopes(SECRET);
    private InetSocketAddress plainAddress;

    @BeforeEach
    void serveNodesInSecureMode(@TempDir Path directory) throws IOException {
        plainAddress = addresses.getFirst();
        Path secretFile = Files.writeString(directory.resolve("secret"), "the secret of this cluster");
        DataTransferServer server = closeLater(new DataTransferServer(
                CONFIGURATION.with(Map.of("security.mode", "secure", "cluster.secret-file", secretFile.toString()))));
        for (int index = 0; index < stores.size(); index++) {
            ReplicaAccess replicas = new ReplicaAccess(stores.get(index), tokens, _ -> true, SESSION_ID, envelopes);
            addresses.set(
                    index,
                    server.listen(new InetSocketAddress(LOOPBACK, 0), replicas).getAddress());
        }
    }

    @Test
    void writesThroughAnEncryptedPipelineAndReadsFromItsLastMember() throws IOException {
        OpWriteBlockProto.Builder write = createWrite(PIPELINE_SETUP_CREATE, 0, 0, addresses.subList(1, 3)).toBuilder();
        write.getHeaderBuilder().getBaseHeaderBuilder().setToken(wrapToken(token));
        DataSocket pipeline = connectWithSasl(0);
        assertThat(sendRequest(pipeline, WireFormat.WRITE_BLOCK, write.build())).isEqualTo(WireFormat.SUCCESS);
        WireClient packets = closeLater(new WireClient(plainAddress));
        for (int[] range : new int[][] {{0, 512}, {512, contents.length}, {contents.length, contents.length}}) {
            pipeline.writeFully(ByteBuffer.wrap(packets.encodePacket(contents, range[0], range[1])));
            PipelineAckProto ack;
            do {
                ack = pipeline.readMessage(PipelineAckProto.parser());
            } while (ack.getSeqno() == Packet.HEARTBEAT_SEQUENCE_NUMBER);
            assertThat(ack.getReplyList()).containsExactly(Status.SUCCESS, Status.SUCCESS, Status.SUCCESS);
        }

        DataSocket reader = connectWithSasl(2);
        OpReadBlockProto read = createWrappedRead(wrapToken(tokens.issueShortReadToken(BLOCK_ID)));
        assertThat(sendRequest(reader, WireFormat.READ_BLOCK, read).getStatus()).isEqualTo(Status.SUCCESS);
        ByteBuffer received = ByteBuffer.allocate(contents.length);
        while (received.hasRemaining()) {
            ByteBuffer prefix = ByteBuffer.allocate(Packet.PREFIX_BYTES);
            reader.readAtLeast(prefix, prefix.capacity());
            ByteBuffer frame = ByteBuffer.allocate(Packet.readFrameLength(prefix.flip(), 1 << 24));
            reader.readAtLeast(frame.put(prefix.rewind()), frame.capacity());
            received.put(Packet.parseFrame(frame.clear(), FORMAT).data());
        }
        assertThat(received.array()).isEqualTo(contents);
    }

    @Test
    void refusesATokenWithoutItsPassword() throws IOException {
        byte[] readToken = tokens.issueShortReadToken(BLOCK_ID);
        TokenProto identifierOnly =
                wrapToken(readToken).toBuilder().setPassword(ByteString.EMPTY).build();
        assertThat(sendRequest(connectWithSasl(0), WireFormat.READ_BLOCK, createWrappedRead(identifierOnly))
                        .getMessage())
                .contains("wrong password");
        assertThat(sendRequest(connectWithSasl(0), WireFormat.READ_BLOCK, createRead(1, 0, 1))
                        .getMessage())
                .contains("not issued in secure mode");
    }

    @Test
    void refusesEveryRequestWithoutAHandshake() throws IOException {
        var request = OpBlockChecksumProto.newBuilder()
                .setHeader(createHeader(1, 0).getBaseHeader())
                .build();
        assertThat(connect(0).sendRequest(WireFormat.BLOCK_CHECKSUM, request))
                .returns(Status.ERROR, BlockOpResponseProto::getStatus)
                .satisfies(response -> assertThat(response.getMessage()).contains("requires SASL"));
        WireClient probe = connect(0);
        probe.sendBytes(WireFormat.encodeProbe().array());
        assertThat(probe.readResponse().getMessage()).contains("requires SASL");
        assertThat(probe.isClosedByPeer()).isTrue();
    }

    @Test
    void refusesAWrongKeyAndWeakEncryption() throws IOException {
        DataEncryptionKeyProto key = keys.issueKey();
        assertThat(negotiate(key, "rc4", true).getStatus()).isEqualTo(DataTransferEncryptorStatus.SUCCESS);
        assertThat(negotiate(key, "3des", false).getMessage()).contains("dfs.encrypt.data.transfer.cipher.suites");
        for (String weakCipher : List.of("rc4-40", "rc4-56", "des")) {
            assertThat(negotiate(key, weakCipher, true).getMessage()).contains("the cipher 3des or rc4");
        }
        assertThat(negotiate(key.toBuilder().setEncryptionKey(key.getNonce()).build(), "3des", true))
                .returns(DataTransferEncryptorStatus.ERROR, DataTransferEncryptorMessageProto::getStatus)
                .returns(0, DataTransferEncryptorMessageProto::getCipherOptionCount);
        DataEncryptionKeyProto retiredKey = new DataEncryptionKeys("test", new ClusterSecret("retired")).issueKey();
        assertThat(negotiate(retiredKey, "3des", true).getStatus())
                .isEqualTo(DataTransferEncryptorStatus.ERROR_UNKNOWN_KEY);
    }

    /** Each byte arrives within the timeout of a single read. */
    @Test
    void closesAConnectionThatSendsItsHandshakeTooSlowly() throws Exception {
        try (Socket socket = new Socket(LOOPBACK, addresses.getFirst().getPort())) {
            byte[] start = {(byte) 0xDE, (byte) 0xAD, (byte) 0xBE, (byte) 0xEF, 2, 8, 0};
            socket.setSoTimeout((int) DataConnection.REQUEST_TIMEOUT.toMillis() / 2);
            int result = 0;
            for (int index = 0; index < start.length && result == 0; index++) {
                try {
                    socket.getOutputStream().write(start[index]);
                    result = socket.getInputStream().read();
                } catch (SocketTimeoutException _) {
                    // The connection is still open.
                } catch (SocketException _) {
                    result = -1;
                }
            }
            assertThat(result).isEqualTo(-1);
        }
    }

    @Test
    void computesTheSameStreamAsTheJdkForAnySplit() throws Exception {
        byte[] key = Arrays.copyOf(contents, AesCtrCipher.KEY_BYTES);
        byte[] iv = new byte[AesCtrCipher.IV_BYTES];
        // The counter carries through every byte.
        Arrays.fill(iv, (byte) -1);
        Cipher reference = Cipher.getInstance("AES/CTR/NoPadding");
        reference.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(iv));
        AesCtrCipher cipher = new AesCtrCipher(key, iv);
        ByteBuffer output = ByteBuffer.allocateDirect(contents.length);
        SplittableRandom random = new SplittableRandom(1);
        while (output.hasRemaining()) {
            int byteCount = Math.min(output.remaining(), output.position() < 1000 ? random.nextInt(40) : 600_001);
            cipher.transform(ByteBuffer.wrap(contents, output.position(), byteCount), output);
            output.position(output.position() + byteCount);
        }
        assertThat(output.flip()).isEqualTo(ByteBuffer.wrap(reference.doFinal(contents)));
    }

    /** Returns the node's last message of a handshake in which the client wraps keys with {@code cipherName}. */
    private DataTransferEncryptorMessageProto negotiate(
            DataEncryptionKeyProto key, String cipherName, boolean offersAes) throws IOException {
        Map<String, String> properties =
                Map.of(Sasl.QOP, "auth-conf", "com.sun.security.sasl.digest.cipher", cipherName);
        SaslClient client =
                Sasl.createSaslClient(new String[] {"DIGEST-MD5"}, null, "hdfs", "0", properties, callbacks -> {
                    for (Callback callback : callbacks) {
                        switch (callback) {
                            case NameCallback name -> name.setName(DataEncryptionKeys.getUserName(key));
                            case PasswordCallback password ->
                                password.setPassword(Base64.getEncoder()
                                        .encodeToString(key.getEncryptionKey().toByteArray())
                                        .toCharArray());
                            default -> ((RealmCallback) callback).setText("0");
                        }
                    }
                });
        DataSocket socket = openSocket(0);
        var message = DataTransferEncryptorMessageProto.newBuilder().setStatus(DataTransferEncryptorStatus.SUCCESS);
        socket.writeFully(ByteBuffer.allocate(Integer.BYTES).putInt(0xDEADBEEF).flip());
        socket.writeMessage(message.build());
        byte[] challenge = socket.readMessage(DataTransferEncryptorMessageProto.parser())
                .getPayload()
                .toByteArray();
        message.setPayload(ByteString.copyFrom(client.evaluateChallenge(challenge)));
        if (offersAes) {
            message.addCipherOptionBuilder().setSuite(CipherSuiteProto.AES_CTR_NOPADDING);
        }
        socket.writeMessage(message.build());
        return socket.readMessage(DataTransferEncryptorMessageProto.parser());
    }

    private DataSocket openSocket(int node) throws IOException {
        DataSocket socket = closeLater(new SocketWatchdog().watchChannel(SocketChannel.open(), Duration.ofMinutes(1)));
        socket.connect(addresses.get(node));
        return socket;
    }

    private DataSocket connectWithSasl(int node) throws IOException {
        SaslDataHandshake handshake = new SaslDataHandshake(keys);
        DataSocket socket = openSocket(node);
        handshake.runAsClient(socket);
        return socket;
    }

    private static BlockOpResponseProto sendRequest(DataSocket socket, int operation, MessageLite request)
            throws IOException {
        socket.writeFully(WireFormat.encodeRequest(operation, request));
        return socket.readMessage(BlockOpResponseProto.parser());
    }

    private OpReadBlockProto createWrappedRead(TokenProto wrappedToken) {
        OpReadBlockProto.Builder read = createRead(1, 0, contents.length).toBuilder();
        read.getHeaderBuilder().getBaseHeaderBuilder().setToken(wrappedToken);
        return read.build();
    }

    private TokenProto wrapToken(byte[] blockToken) {
        TokenEnvelopes.Envelope envelope = envelopes.wrapToken(BLOCK_ID, blockToken);
        return TokenProto.newBuilder()
                .setIdentifier(ByteString.copyFrom(envelope.identifier()))
                .setPassword(ByteString.copyFrom(envelope.password()))
                .setKind(TokenEnvelopes.KIND)
                .setService("")
                .build();
    }
}
