package reckon.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import reckon.plan.Lists;
import reckon.s3.S3Store.Listed;
import reckon.s3.S3Store.Page;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Takes a listing's page from the SDK before that parses it, which would cost several times as much. Errors stay the SDK's. */
final class ListingPages implements ExecutionInterceptor {
    private static final ExecutionAttribute<AtomicReference<byte[]>> BODY = new ExecutionAttribute<>("reckon-page");
    private static final byte[] EMPTY = "<ListBucketResult/>".getBytes(UTF_8);

    /** Many times a page of the longest keys. */
    private static final int MOST_BYTES = 64 << 20;

    /** @param client has this interceptor */
    static Page ask(S3Client client, ListObjectsV2Request request) throws IOException {
        AtomicReference<byte[]> body = new AtomicReference<>(EMPTY);
        var _ = client.listObjectsV2(request.toBuilder()
                .overrideConfiguration(it -> it.putExecutionAttribute(BODY, body))
                .build());
        try {
            return parse(request.bucket(), Objects.requireNonNull(body.get()));
        } catch (XMLStreamException | IllegalArgumentException e) {
            throw new IOException("the listing is malformed: " + e.getMessage(), e);
        }
    }

    @Override
    public Optional<InputStream> modifyHttpResponseContent(Context.ModifyHttpResponse answer, ExecutionAttributes all) {
        AtomicReference<byte[]> body = all.getAttribute(BODY);
        if (body == null || !answer.httpResponse().isSuccessful()) {
            return answer.responseBody();
        }
        try (InputStream in = answer.responseBody().orElseGet(InputStream::nullInputStream)) {
            body.set(in.readNBytes(MOST_BYTES));
            return Optional.of(new ByteArrayInputStream(EMPTY));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Page parse(String bucket, byte[] body) throws XMLStreamException, EOFException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        XMLStreamReader xml = factory.createXMLStreamReader(new ByteArrayInputStream(body));
        List<Map<String, String>> objects = new ArrayList<>();
        List<Map<String, String>> folders = new ArrayList<>();
        Map<String, String> about = new HashMap<>();
        for (xml.nextTag(); xml.nextTag() == XMLStreamConstants.START_ELEMENT; ) {
            switch (xml.getLocalName()) {
                case "Contents" -> objects.add(fieldsOf(xml));
                case "CommonPrefixes" -> folders.add(fieldsOf(xml));
                default -> about.put(xml.getLocalName(), textOf(xml));
            }
        }
        UnaryOperator<String> decoded = "url".equals(about.get("EncodingType")) ? SdkHttpUtils::urlDecode : key -> key;
        boolean goesOn = Boolean.parseBoolean(about.get("IsTruncated"));
        if (!about.containsKey(goesOn ? "NextContinuationToken" : "IsTruncated")) {
            throw new EOFException("the listing does not say where it goes on");
        }
        return new Page(
                Lists.map(
                        objects,
                        object -> new Listed(
                                new S3Address(bucket, decoded.apply(field(object, "Key"))),
                                Long.parseLong(field(object, "Size")),
                                // Some stores give none for the marks of folders.
                                field(object, "Size").equals("0")
                                        ? object.getOrDefault("ETag", "")
                                        : field(object, "ETag"))),
                Lists.map(folders, folder -> decoded.apply(field(folder, "Prefix"))),
                goesOn ? about.get("NextContinuationToken") : null);
    }

    private static String field(Map<String, String> fields, String name) {
        return Optional.ofNullable(fields.get(name))
                .orElseThrow(() -> new IllegalArgumentException("an entry has no " + name));
    }

    private static Map<String, String> fieldsOf(XMLStreamReader xml) throws XMLStreamException {
        Map<String, String> fields = new HashMap<>();
        while (xml.nextTag() == XMLStreamConstants.START_ELEMENT) {
            fields.put(xml.getLocalName(), textOf(xml));
        }
        return fields;
    }

    /** Of the element that has just begun, with those inside it. */
    private static String textOf(XMLStreamReader xml) throws XMLStreamException {
        StringBuilder text = new StringBuilder();
        for (int depth = 1; depth > 0; ) {
            switch (xml.next()) {
                case XMLStreamConstants.START_ELEMENT -> depth++;
                case XMLStreamConstants.END_ELEMENT -> depth--;
                case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA ->
                    text.append(xml.getTextCharacters(), xml.getTextStart(), xml.getTextLength());
                default -> {}
            }
        }
        return text.toString();
    }
}
