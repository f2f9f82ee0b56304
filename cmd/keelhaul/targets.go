package main

// targetsCmd prints the file that Prometheus' file_sd_configs reads.
type targetsCmd struct {
	configFlags
}

func (c *targetsCmd) Run() error {
	network, err := c.load()
	if err != nil {
		return err
	}
	var groups []map[string]any
	for _, node := range network.Nodes {
		labels := map[string]string{"node": node.Name, "role": string(node.Role)}
		if node.HTTPS {
			labels["__scheme__"] = "https"
		}
		groups = append(groups, map[string]any{"targets": []string{node.HTTP}, "labels": labels})
	}
	return printJSON(groups)
}
