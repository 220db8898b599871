package io.varve.tools;

import io.varve.bench.BenchCommand;
import io.varve.cli.command.Plugin;
import io.varve.localcluster.SimulatedStore;
import io.varve.simulator.StoreSimulatorCommand;
import io.varve.tools.demo.DemoCommand;
import io.varve.tools.localcluster.DownCommand;
import io.varve.tools.localcluster.UpCommand;
import io.varve.tools.model.ModelTestCommand;
import io.varve.tools.verify.CheckHistoryCommand;
import io.varve.tools.verify.FaultTestCommand;
import io.varve.tools.verify.RecordHistoryCommand;
import io.varve.tools.verify.SimulateCommand;
import java.util.List;

/** The commands that run local clusters, benchmarks and checks. */
public final class ToolsPlugin implements Plugin {
    @Override
    public List<Class<?>> getSubcommands() {
        return List.of(
                DemoCommand.class,
                UpCommand.class,
                DownCommand.class,
                StoreSimulatorCommand.class,
                BenchCommand.class,
                FaultTestCommand.class,
                RecordHistoryCommand.class,
                CheckHistoryCommand.class,
                SimulateCommand.class,
                ModelTestCommand.class);
    }

    @Override
    public void prepareStore(String storeUri) {
        SimulatedStore.registerCredentials(storeUri);
    }
}
