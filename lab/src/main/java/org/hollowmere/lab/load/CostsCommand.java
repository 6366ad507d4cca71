package org.hollowmere.lab.load;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.sim.Cost;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(name = "costs", description = "Time each cryptographic operation, beside what the simulator charges for it.")
final class CostsCommand implements Callable<Integer> {
    private static final int ROUNDS = 9;
    private static final long ROUND_NANOS = 100_000_000;
    private static final int CALLS_PER_READING = 100;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

    private interface Operation {
        void run() throws Malformed;
    }

    @Override
    public Integer call() throws Malformed {
        Crypto crypto = new SodiumCrypto();
        byte[] key = crypto.hash();
        byte[] buffer = new byte[1000 + Crypto.TAG];
        byte[] agreementKey = crypto.agreementPublic(key);
        Crypto.Signer signer = crypto.signer(key);
        byte[] signature = signer.sign(key);
        Crypto.KemKey kem = crypto.kemKey(new byte[Crypto.KEM_SEED]);
        byte[] ciphertext = crypto.encapsulate(kem.publicKey(), key).ciphertext();
        System.out.printf("%-16s %9s %9s   (microseconds)%n", "", "measured", "charged");
        time(Cost.CIPHER_KILOBYTE, () -> crypto.seal(key, 0, buffer, 0, 0, 1000));
        time(Cost.HASH, () -> crypto.hmac(key, signature));
        time(Cost.SHORT_HASH, () -> crypto.shortHash(new byte[Crypto.SHORT_HASH_KEY], signature));
        time(Cost.KEY_PAIR, () -> crypto.agreementPublic(key));
        time(Cost.AGREE, () -> crypto.agree(key, agreementKey));
        time(Cost.SIGN, () -> signer.sign(key));
        time(Cost.VERIFY, () -> crypto.verify(signer.publicKey(), key, signature));
        time(Cost.BLIND, () -> crypto.blind(signer.publicKey(), key));
        time(Cost.CHECK_KEY, () -> crypto.agreementPublicOf(signer.publicKey()));
        time(Cost.KEM_KEY_PAIR, () -> crypto.kemKey(new byte[Crypto.KEM_SEED]));
        time(Cost.ENCAPSULATE, () -> crypto.encapsulate(kem.publicKey(), key));
        time(Cost.DECAPSULATE, () -> kem.decapsulate(ciphertext));
        return ExitCode.OK;
    }

    /** Times an operation by its median round, in thread CPU time, so that warm-up and other work count little. */
    private void time(Cost cost, Operation operation) throws Malformed {
        double[] micros = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long began = threads.getCurrentThreadCpuTime();
            long calls = 0;
            for (; threads.getCurrentThreadCpuTime() - began < ROUND_NANOS; calls += CALLS_PER_READING) {
                for (int i = 0; i < CALLS_PER_READING; i++) operation.run();
            }
            micros[round] = (double) (threads.getCurrentThreadCpuTime() - began) / 1000 / (double) calls;
        }
        Arrays.sort(micros);
        System.out.printf("%-16s %9.1f %9.1f%n", cost, micros[ROUNDS / 2], cost.micros());
    }
}
