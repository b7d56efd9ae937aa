package dev.tenure.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.store.WriteBatch;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class BackupFileTest {
  private static final BackupHeader HEADER =
      new BackupHeader(42, ShardLayout.of(2), PlacementPolicy.SCATTER, Instant.EPOCH);

  @Test
  void refusesABackupWithAShardThatWasBeingRestored() {
    assertThatThrownBy(() -> writeAndVerify(RestoreMarker.Phase.LOADING))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("before a restore of shards [1] had ended");
  }

  @Test
  void acceptsABackupOfARestoredClusterAndNamesThatCluster() throws IOException {
    assertThat(
            writeAndVerify(RestoreMarker.Phase.LOADING, RestoreMarker.Phase.RESTORED).getHeader())
        .isEqualTo(HEADER);
  }

  private static BackupFile writeAndVerify(RestoreMarker.Phase... phases) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BackupWriter writer = new BackupWriter(output, HEADER);
    for (RestoreMarker.Phase phase : phases) {
      WriteBatch batch = new WriteBatch();
      byte[] marker = new RestoreMarker(phase, 1, 1, "").writeTo(new ByteWriter()).toByteArray();
      batch.addWrite(SystemContexts.RESTORE, new byte[] {0}, marker);
      writer.writeBatch(1, batch.encode());
    }
    writer.finishBackup();
    return new BackupFile(() -> new ByteArrayInputStream(output.toByteArray()));
  }
}
