// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.26;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// @notice The token of the load tests. Token.hex has its compiled form, which e2e/evm checks.
contract Token is ERC20 {
    constructor() ERC20("Token", "TKN") {
        _mint(msg.sender, 1000);
    }

    /// @notice Gives each holder more tokens than a run can spend, and an equal part of the ether. Anyone may call it.
    function fund(address payable[] calldata holders) external payable {
        for (uint256 i = 0; i < holders.length; i++) {
            _mint(holders[i], 1 << 96);
            (bool isPaid,) = holders[i].call{value: msg.value / holders.length}("");
            require(isPaid);
        }
    }
}
