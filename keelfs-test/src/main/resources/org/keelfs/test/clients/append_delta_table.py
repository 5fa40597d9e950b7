"""Appends batches of seeded rows to a Delta table, and compares the whole table with them.

Arguments: TABLE_URI BATCH_COUNT BATCH_BYTES. Prints "appended INDEX SECONDS" after each batch.
"""

import random
import sys
import time

from arro3.core import Array, DataType, Table
from deltalake import DeltaTable, QueryBuilder, write_deltalake

table_uri, batch_count, batch_bytes = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])


def create_payload(index):
    return random.Random(index).randbytes(batch_bytes)


for index in range(batch_count):
    columns = {"id": Array([index], DataType.int64()), "payload": Array([create_payload(index)], DataType.binary())}
    start_seconds = time.monotonic()
    write_deltalake(table_uri, Table.from_pydict(columns), mode="append")
    print(f"appended {index} {time.monotonic() - start_seconds:.3f}", flush=True)

rows = QueryBuilder().register("t", DeltaTable(table_uri)).execute("select * from t order by id").read_all()
if rows["payload"].to_pylist() != [create_payload(index) for index in range(batch_count)]:
    sys.exit(f"The {rows.num_rows} rows of {table_uri} differ from the {batch_count} appended rows")
