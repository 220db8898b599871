package io.varve.table;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Schema;

/** The Arrow schema of a block, and the {@code message} with which its content starts. */
record BlockSchema(Schema schema, ByteString message) {
    private static final LoadingCache<List<Column>, BlockSchema> CACHE = CacheBuilder.newBuilder()
            .maximumWeight(1 << 20)
            .weigher((List<Column> columns, BlockSchema schema) ->
                    schema.message().size())
            .build(CacheLoader.from(BlockSchema::createSchema));

    static BlockSchema ofColumns(List<Column> columns) {
        return CACHE.getUnchecked(List.copyOf(columns));
    }

    private static BlockSchema createSchema(List<Column> columns) {
        Schema schema = new Schema(columns.stream().map(Column::toField).toList());
        return new BlockSchema(schema, ByteString.copyFrom(schema.serializeAsMessage()));
    }
}
