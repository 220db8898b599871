package io.varve.protocol.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.TextFormat;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingCallTest {
    /** Release 0.3.0 discards max_horizon, and refuses a request without an operation. */
    @ParameterizedTest
    @CsvSource({
        "drop_database { max_horizon: 2 }, OPERATION_NOT_SET",
        "expire_versions { kept_version_count: 1 max_horizon: 0 }, OPERATION_NOT_SET",
        "drop_database { force: true }, DROP_DATABASE",
        "expire_versions { kept_version_count: 1 }, EXPIRE_VERSIONS"
    })
    void earlierReleaseCannotExecuteRemovalWithoutItsBound(String text, Request.OperationCase expected)
            throws IOException {
        PendingCall call = new PendingCall(TextFormat.parse(text, Request.class), 1_000_000_000);
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        call.prepareRequest(call.startNanos);
        call.writeRequest(RequestBatch.REQUESTS_FIELD_NUMBER, output);
        output.flush();

        assertThat(RequestBatch.parseFrom(bytes.toByteString()).getRequests(0).getOperationCase())
                .isEqualTo(expected);
    }
}
